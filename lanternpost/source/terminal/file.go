package terminal

// A file from the editors. The terminal shows only its name.

import (
	"context"
	"os"
	"slices"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

var errNotOffered error = words.New("The newsroom has offered no file of that name. Give the name as it is shown, or none for the latest.")

var errLaterFile error = words.New("The newsroom has offered a later file of this name, which is not on this device. This is the earlier one.")

// tellOfFile follows a change of a file's state.
func (t *terminal) tellOfFile(item source.Item) {
	switch {
	case item.File.Fetchable:
		t.say(t.Say("To fetch it, type /fetch."))
	case item.File.Fetched:
		t.say(t.Say("To save it on this device, type /save. To remove it from Lanternpost, type /remove."))
	}
}

// filesNamed returns the files that have a name, or with none all of them, the latest first. A glance may have left some out.
func (t *terminal) filesNamed(ctx context.Context, typed string) ([]source.Item, error) {
	view, err := t.client.View(ctx)
	if err != nil {
		return nil, err
	}
	files := slices.DeleteFunc(view.Items, func(item source.Item) bool { return !item.File.Offered })
	if typed != "" {
		files = documentsNamed(files, typed)
	}
	if len(files) == 0 {
		return nil, errNotOffered
	}
	slices.Reverse(files)
	return files, nil
}

// firstApt returns the index of the first file that is apt for a command. If none is, the latest is to be refused.
func firstApt(files []source.Item, apt func(source.File) bool) int {
	return max(slices.IndexFunc(files, func(item source.Item) bool { return apt(item.File) }), 0)
}

func fetchable(f source.File) bool { return f.Fetchable }
func accepted(f source.File) bool  { return f.Fetched || f.Fetching }

func (t *terminal) fetchFile(ctx context.Context, typed string) error {
	files, err := t.filesNamed(ctx, typed)
	if err != nil {
		return err
	}
	item := files[firstApt(files, fetchable)]
	t.say("\n" + item.Name + ", " + item.Size)
	t.say(source.FetchRisk.In(t.Language) + " " + item.File.Forecast)
	if item.File.Slow {
		t.say(t.Say("To get it faster, at a risk, type /fast."))
	}
	if yes, err := t.confirm(ctx, t.Say("Fetch it?")); !yes {
		return err
	}
	t.awaited[item.Key] = true
	return t.client.FetchFile(ctx, item.Key)
}

func (t *terminal) noteFetching(item source.Item) {
	if item.File.Fetching && !t.awaited[item.Key] {
		t.awaited[item.Key] = false
	}
}

// checkFetched fails if a file that a script has waited for is not here. One that an earlier run asked for may still be coming.
func (t *terminal) checkFetched(ctx context.Context) error {
	if len(t.awaited) == 0 {
		return nil
	}
	view, err := t.client.View(ctx)
	if err != nil {
		return err
	}
	for _, item := range view.Items {
		asked, awaited := t.awaited[item.Key]
		if awaited && !item.File.Fetched && (asked || !item.File.Fetching) {
			return words.New("{file} was not fetched. Look at it in the conversation.", oneLine(item.Name))
		}
	}
	return nil
}

// saveFile puts one in the present folder. A pipe cannot see when it has come, and so waits for that.
func (t *terminal) saveFile(ctx context.Context, s *shown, typed string) error {
	files, err := t.filesNamed(ctx, typed)
	if err == nil && t.editor == nil {
		err = t.awaitFiles(ctx, s)
	}
	if err != nil {
		return err
	}
	chosen := firstApt(files, accepted)
	item := files[chosen]
	if err := t.tellOfLater(item, files[:chosen]); err != nil {
		return err
	}
	folder, err := os.Getwd()
	if err != nil {
		return err
	}
	t.tell(source.SaveRisk)
	if yes, err := t.confirm(ctx, t.Say("Save {name} in {folder}?", item.Name, folder)); !yes {
		return err
	}
	path, err := t.client.SaveFile(ctx, item.Key, folder)
	if err == nil {
		t.say(t.Say("Saved: {file}", path))
	}
	return err
}

// tellOfLater keeps a file from passing for a later one of its name. A script cannot weigh that, and so stops if it could fetch the later one.
func (t *terminal) tellOfLater(item source.Item, later []source.Item) error {
	later = slices.DeleteFunc(slices.Clone(later), func(other source.Item) bool { return other.Name != item.Name })
	switch {
	case len(later) == 0:
	case t.editor == nil && later[firstApt(later, fetchable)].File.Fetchable:
		return errLaterFile
	default:
		t.say(source.ExplainIn(t.Language, errLaterFile))
	}
	return nil
}

func (t *terminal) removeFile(ctx context.Context, typed string) error {
	files, err := t.filesNamed(ctx, typed)
	if err != nil {
		return err
	}
	item := files[firstApt(files, accepted)]
	if yes, err := t.confirm(ctx, t.Say("Remove {name} from Lanternpost?", item.Name)); !yes {
		return err
	}
	delete(t.awaited, item.Key)
	return t.client.DiscardFile(ctx, item.Key)
}

func fetchingFile(item source.Item) bool { return item.File.Fetching }

func (t *terminal) awaitFiles(ctx context.Context, s *shown) error {
	view, err := t.await(ctx, s, nil, func(view *source.View, _ bool) bool {
		return !slices.ContainsFunc(view.Items, fetchingFile) || stoppage(view) != nil
	})
	if err != nil || !slices.ContainsFunc(view.Items, fetchingFile) {
		return err
	}
	return stoppage(view)
}
