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

// tellOfFile follows a change of a file's state.
func (t *terminal) tellOfFile(item source.Item) {
	switch {
	case item.File.Fetchable:
		t.say(t.Say("To fetch it, type /fetch."))
	case item.File.Fetched:
		t.say(t.Say("To save it on this device, type /save. To remove it from Lanternpost, type /remove."))
	}
}

// fileNamed returns the latest file that has a name, or with none the latest of all. One that is apt for the command comes first.
// A glance may have left it out.
func (t *terminal) fileNamed(ctx context.Context, typed string, apt func(source.File) bool) (source.Item, error) {
	view, err := t.client.View(ctx)
	if err != nil {
		return source.Item{}, err
	}
	files := slices.DeleteFunc(view.Items, func(item source.Item) bool { return !item.File.Offered })
	if typed != "" {
		files = documentsNamed(files, typed)
	}
	if len(files) == 0 {
		return source.Item{}, errNotOffered
	}
	slices.Reverse(files)
	return files[max(slices.IndexFunc(files, func(item source.Item) bool { return apt(item.File) }), 0)], nil
}

func (t *terminal) fetchFile(ctx context.Context, typed string) error {
	item, err := t.fileNamed(ctx, typed, func(f source.File) bool { return !f.Fetched })
	if err != nil {
		return err
	}
	t.say("\n" + item.Name + ", " + item.Size)
	t.say(source.FetchRisk.In(t.Language) + " " + item.File.Forecast)
	if item.File.Slow {
		t.say(t.Say("To get it faster, at a risk, type /fast."))
	}
	if yes, err := t.confirm(ctx, t.Say("Fetch it?")); !yes {
		return err
	}
	return t.client.FetchFile(ctx, item.Key)
}

// saveFile puts one in the present folder. A pipe cannot see when it has come, and so waits for that.
func (t *terminal) saveFile(ctx context.Context, s *shown, typed string) error {
	item, err := t.fileNamed(ctx, typed, func(f source.File) bool { return f.Fetched || f.Fetching })
	if err == nil && t.editor == nil {
		err = t.awaitFiles(ctx, s)
	}
	if err != nil {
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

func (t *terminal) removeFile(ctx context.Context, typed string) error {
	item, err := t.fileNamed(ctx, typed, func(f source.File) bool { return f.Fetched || f.Fetching })
	if err != nil {
		return err
	}
	if yes, err := t.confirm(ctx, t.Say("Remove {name} from Lanternpost?", item.Name)); !yes {
		return err
	}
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
