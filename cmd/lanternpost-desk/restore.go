package main

// A restore rebuilds one cell from the log in its archives. A backup supplies the spool only if they have none, or it is later, or
// the operator chooses it. A rehearsal does the same work in a scratch folder, and only reads.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"example.org/wick/intake"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// askPatience is how long the mending of an archive waits for a cell that is restarting. Tests shorten it.
var askPatience = 30 * time.Second

// mostLag is how far the log's end trails a cell whose archives work.
const mostLag = 2 * time.Second

// longSilence is how long an archive may take to answer before the operator is told. It is still waited for.
const longSilence = 3 * time.Second

// withoutHint is for an operator who has another archive.
const withoutHint = "To go on without an archive that is down or at fault, switch the old desks off, and add --desks-are-off, and --without with a part of its name"

// staleHint is for a log that ends too soon.
const staleHint = "find a later copy of one, or add --stale, which suspends every account and withholds every history"

// convertedQuestion is what no archive can answer, since one that is put back looks as it did before the upgrade.
const convertedQuestion = "Has only the earlier release ever served it, and has no archive been put back?"

const staleOutcome = "It is stale, so every account is suspended, and no codename brings back its history: docs/restore.md says what to do."

type restoreCmd struct {
	configArg
	Folder string    `arg:"" optional:"" help:"A backup. It supplies what the archives have lost, and the spool if they have no log as late."`
	Root   string    `placeholder:"FILE" help:"The root key, which alone opens the log. To keep it off this machine, give --root=- and run this through 'wick key answer'."`
	Died   time.Time `placeholder:"TIME" xor:"end" help:"When the cell stopped, such as 2027-01-31T23:59:00Z. It is your word that an archive worked until then, and has not been put back. Without it, you are asked."`
	Stale  bool      `xor:"end" help:"The log may end too soon, so suspend every account and withhold every history."`
	// Each of these is off because it gives something up; there is no gain to measure. See journal/switching-to-the-log.md.
	GoBack      bool     `help:"Take the spool from the backup, and give up all that has arrived since. What was voided, withheld, deleted or restricted since stays so."`
	Undo        []string `placeholder:"ID" help:"With --go-back: the conversations that are to come back as the backup has them, though deleted or restricted since. With 'all' the log is not read, and every history is withheld."`
	Force       bool     `help:"Replace the cell even though it still runs."`
	Without     string   `placeholder:"NAME" help:"Leave out the archive that has this in its name, since it is down or damaged. It needs --desks-are-off."`
	DesksAreOff bool     `help:"Your word that the cell's old desks are switched off, and will stay off, where the restore cannot prove it."`
	// Mends the archive with no stop, and no going back in time; the gain was not measured. Off because a restore is usually for a lost
	// spool. Use it when the spool is sound and no archive is. See journal/bugs/bug-106-rotten-parts.md.
	ArchiveOnly bool `help:"Only give the archives what they have lost, from the backup. The desks may be running." xor:"purpose"`
	Rehearse    bool `help:"Only show that a restore would work: of the backup if one is named, and otherwise of the archives. It changes nothing." xor:"purpose"`
}

func (c restoreCmd) Run(ctx context.Context) error {
	err := c.run(ctx)
	if errors.Is(err, newsroom.ErrLost) && c.Without != "" {
		return fmt.Errorf("%w\nThe archive that was left out may have them", err)
	}
	return err
}

func (c restoreCmd) run(ctx context.Context) error {
	cfg, store, err := loadArchive(c.Config)
	if err == nil {
		store, err = c.choose(store)
	}
	switch {
	case err != nil:
		return err
	case c.Folder == "" && (c.GoBack || c.ArchiveOnly):
		return errors.New("name the backup's folder")
	case len(c.Undo) > 0 && !c.GoBack:
		return errors.New("--undo needs --go-back")
	case c.Folder != "" && !exists(c.spool()):
		return fmt.Errorf("%s is not a backup: it has no %s", c.Folder, spoolBackup)
	}
	if _, err := filesIn(string(c.kept())); err != nil && c.Folder != "" {
		return err
	}
	if c.Folder != "" {
		if err := archive.CheckBackup(ctx, c.kept(), cfg.address); err != nil {
			return err
		}
	}
	if !c.Rehearse || c.Folder == "" { // a backup's rehearsal asks no archive
		asking, stop := context.WithCancel(ctx)
		defer stop()
		tellOfSilence(asking, store)
	}
	cfg = cfg.keeping(store)
	if !c.Rehearse {
		if _, err := cfg.archive(); err != nil { // this makes the folders, which are then given to the desk
			return hintWithout(err, store)
		}
	}
	if c.ArchiveOnly {
		return errors.Join(c.mendArchive(ctx, cfg, store), cfg.giveFolderToDesk())
	}
	cfg.node.Archives = store.Logs()
	r := intake.Recovery{Root: c.Root, Force: c.Force, Stopped: c.DesksAreOff}
	r.Waiting = func() {
		fmt.Println("\nWaiting for the authorities to give the old desks up. That takes about a minute.")
	}
	if c.Rehearse {
		return c.rehearse(ctx, cfg, store, r)
	}
	return errors.Join(c.restore(ctx, cfg, store, r), cfg.giveFolderToDesk())
}

// keeping forgets the folders that are not among some archives, since a disk that has failed can be neither made nor walked.
func (c config) keeping(store newsroom.Archive) config {
	leftOut := func(folder string) bool {
		return folder != "" && !slices.ContainsFunc(archive.Copies(store), func(a newsroom.Archive) bool { return a.String() == folder })
	}
	if leftOut(c.Documents) {
		c.Documents = ""
	}
	c.Mirrors = slices.DeleteFunc(slices.Clone(c.Mirrors), func(m archive.MirrorPlace) bool { return leftOut(m.Documents) })
	return c
}

func hintWithout(err error, store newsroom.Archive) error {
	if len(archive.Copies(store)) > 1 {
		return fmt.Errorf("%w\n%s", err, withoutHint)
	}
	return err
}

func tellOfSilence(ctx context.Context, store newsroom.Archive) {
	hint := ""
	if len(archive.Copies(store)) > 1 {
		hint = " " + withoutHint + "."
	}
	archive.NameSilent(ctx, store, longSilence, func(one newsroom.Archive) {
		fmt.Printf("Still waiting for %s, which has not answered in %v.%s\n", one, longSilence, hint)
	})
}

func (c restoreCmd) spool() string { return filepath.Join(c.Folder, spoolBackup) }

func (c restoreCmd) kept() newsroom.Folder {
	return newsroom.Folder(filepath.Join(c.Folder, archiveBackup))
}

// choose leaves an archive out only on the operator's word, since it may have the later log.
func (c restoreCmd) choose(store newsroom.Archive) (newsroom.Archive, error) {
	if c.Without == "" {
		return store, nil
	}
	all := archive.Copies(store)
	rest := slices.DeleteFunc(slices.Clone(all), func(a newsroom.Archive) bool { return a.String() == c.Without })
	if len(rest) == len(all) { // a whole name may be a part of another
		rest = slices.DeleteFunc(rest, func(a newsroom.Archive) bool { return strings.Contains(a.String(), c.Without) })
	}
	if len(rest) == 0 || len(rest) != len(all)-1 {
		return nil, fmt.Errorf("--without must name just one of %v, and leave another", all)
	}
	return archive.Mirror(rest...), nil
}

func (c restoreCmd) restore(ctx context.Context, cfg config, store newsroom.Archive, r intake.Recovery) error {
	data, err := filesIn(filepath.Join(cfg.node.Dir, "member"))
	if len(data) > 0 {
		return fmt.Errorf("%s already holds a cluster's data: if you mean to replace that, move it away, and keep it. If only parts are lost, add --archive-only", cfg.node.Dir)
	}
	if c.Without != "" && !c.DesksAreOff && !c.Force {
		return explainRefusal(fmt.Errorf("%w: the archive that is left out gets no claim, and so would not stop the old desks", intake.ErrUnproven))
	}
	if err != nil {
		return err
	}
	if err := archive.CheckOwner(ctx, store, cfg.address); err != nil {
		return hintWithout(err, store)
	}
	got, outcome, err := c.goBackOrRecover(ctx, cfg, store, r)
	if err != nil {
		return explainRefusal(err)
	}
	fmt.Printf("Cell %d: restored%s.\n", cfg.node.Cell, asOf(got))
	if got.Stale {
		fmt.Println(cmp.Or(outcome, staleOutcome))
	}
	var needed []archive.Part
	fills := exists(string(c.kept())) && c.Folder != ""
	if fills { // otherwise the desks' scrub reads every part
		needed, err = archive.NeededOnDisk(ctx, cfg.node)
	}
	fmt.Println("Start this desk, and the others of its cell with empty folders.")
	if c.Without != "" {
		fmt.Println("If it waits for the archive that was left out, `wick cluster status` says what to check and do.")
	}
	fmt.Println("See that the old desks stay off.")
	if fills && err == nil {
		err = c.fill(ctx, store, needed, archive.Overrule)
	}
	if err != nil {
		return fmt.Errorf("the spool is restored, but not every document. To try those again, add --archive-only: %w", err)
	}
	return nil
}

func (c restoreCmd) recoverSpool(ctx context.Context, cfg config, store newsroom.Archive, r intake.Recovery) (got intake.Recovered, err error) {
	head, err := intake.LogHead(ctx, cfg.node)
	noLog := errors.Is(err, intake.ErrNoLog)
	switch {
	case c.GoBack || noLog && c.Folder != "":
		r.GoBack = c.GoBack
		r.Whole, err = c.isConvertedWhole(ctx, store, noLog)
		if err != nil {
			return got, err
		}
		if c.GoBack {
			fmt.Printf("Taking the spool in %s, as --go-back says.\n", c.Folder)
		} else {
			fmt.Printf("Taking the spool in %s, since there is no log of this cell in %s.\n", c.Folder, store)
		}
		return c.recoverCopy(ctx, cfg, r)
	case err != nil:
		return got, err
	}
	rebuild := recoverShowing
	if c.Folder != "" {
		known, err := c.compare(ctx, cfg, r, head)
		if err != nil {
			return got, err
		}
		takesCopy, why, err := known.choose()
		if err != nil {
			return got, err
		}
		fmt.Println(why)
		if takesCopy {
			head = known.made
			r.GoBack = !known.hasHead
			rebuild = c.recoverCopy
		}
	}
	if !c.Stale {
		r.Died, err = c.confirmEnd(head)
		if err != nil {
			return got, err
		}
	}
	return rebuild(ctx, cfg, r)
}

// A rebuilder makes a spool in cfg's folder.
type rebuilder func(context.Context, config, intake.Recovery) (intake.Recovered, error)

// rehearseIn rebuilds a spool in a scratch folder, has that read if there is a reader, and removes it. A desk that was
// started on it would have a live desk's keys, and the network could not tell the two apart.
func rehearseIn(ctx context.Context, cfg config, r intake.Recovery, rebuild rebuilder, read func(config) error) (got intake.Recovered, err error) {
	r.Rehearse = true
	err = inScratch(cfg, func(scratch string) error {
		cfg.node.Dir = filepath.Join(scratch, "spool")
		got, err = rebuild(ctx, cfg, r)
		if err == nil && read != nil {
			err = read(cfg)
		}
		return err
	})
	return got, err
}

// isConvertedWhole reports that wick-convert has done again all that was taken away since the backup, and that by the operator's word no desk has run since.
func (c restoreCmd) isConvertedWhole(ctx context.Context, store newsroom.Archive, noLog bool) (bool, error) {
	heeded, err := os.ReadFile(filepath.Join(c.Folder, archive.HeededFile))
	if err != nil || !noLog {
		return false, unlessMissing(err)
	}
	memos, _, err := archive.Memos(ctx, store)
	if err == nil && !bytes.Equal(heeded, archive.Digest(memos)) && !c.Stale {
		err = errors.New("the archive has changed since the backup was converted: convert the original again, or add --stale")
	}
	if err == nil && !c.Stale && c.Died.IsZero() && !agrees("The archives have no log of this cell. "+convertedQuestion) {
		err = fmt.Errorf("the archives have no log of this cell, and may have lost one. %s If so, add --died %s. "+
			"If not, or if you cannot tell, add --stale, which suspends every account and withholds every history", convertedQuestion, time.Now().UTC().Format(time.RFC3339))
	}
	return !c.Stale, err
}

func (c restoreCmd) recoverCopy(ctx context.Context, cfg config, r intake.Recovery) (intake.Recovered, error) {
	own, err := backupfile.OpenCell(c.spool(), cfg.node.Cell)
	if err != nil {
		return intake.Recovered{}, err
	}
	defer own.Close()
	r.Copy = own
	return recoverShowing(ctx, cfg, r)
}

func recoverShowing(ctx context.Context, cfg config, r intake.Recovery) (intake.Recovered, error) {
	r.Progress = (&progressBar{what: "Rebuilding the spool"}).set
	return intake.Recover(ctx, cfg.node, r)
}

// confirmEnd has the operator say that the log is whole, since none shows that its own end is missing. The recovery checks that word with the authorities.
func (c restoreCmd) confirmEnd(head time.Time) (died time.Time, err error) {
	end := head.UTC().Format(time.RFC3339)
	switch {
	case c.Died.IsZero() && c.stillRuns(head):
		return head, nil
	case c.Died.IsZero() && agrees(fmt.Sprintf("The log ends at %s, %v ago. Did an archive work until the cell stopped, and has it never been put back?", end, time.Since(head).Round(time.Second))):
		return head, nil
	case !c.Died.IsZero() && c.Died.Truncate(time.Second).Sub(head).Abs() <= mostLag:
		return c.Died, nil
	}
	return died, fmt.Errorf("the log ends at %s. Was every archive down when the cell stopped, or put back since? If so, or if you cannot tell, %s. "+
		"If not, add --died %[1]s. The authorities are then asked when they last heard the cell", end, staleHint)
}

func (c restoreCmd) stillRuns(head time.Time) bool {
	return c.Force && time.Since(head).Truncate(time.Second) <= mostLag
}

// agrees asks a question, if there is anybody to ask.
func agrees(question string) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return false
	}
	fmt.Print(question, " [yes/no] ")
	var answer string
	fmt.Scanln(&answer) // no answer is a no
	return strings.EqualFold(answer, "yes") || strings.EqualFold(answer, "y")
}

func explainRefusal(err error) error {
	switch {
	case errors.Is(err, intake.ErrNoLog):
		return fmt.Errorf("%w: check that the desk's file names the right ones, or else name a backup", err)
	case errors.Is(err, intake.ErrRanOn):
		return fmt.Errorf("%w: %s", err, staleHint)
	case errors.Is(err, intake.ErrUnproven):
		return fmt.Errorf("%w. Once you know that its desks are switched off, and will stay off, add --desks-are-off", err)
	case errors.Is(err, intake.ErrAlive):
		return fmt.Errorf("%w: stop its desks, or add --force. To rehearse, add --rehearse", err)
	}
	return err
}

func asOf(got intake.Recovered) string {
	if got.Time.IsZero() {
		return ""
	}
	return ", as of " + got.Time.UTC().Format(time.RFC3339)
}

// A copier is [archive.Copy] or [archive.Overrule].
type copier func(ctx context.Context, to, from newsroom.Archive, needed ...archive.Part) (int64, error)

// fill gives the archives those of some parts that they lack, from the backup.
func (c restoreCmd) fill(ctx context.Context, store newsroom.Archive, needed []archive.Part, give copier) error {
	parts, err := filesIn(string(c.kept()))
	if err != nil {
		return err
	}
	fmt.Println("Reading the documents and history, to see that they are all there.")
	if len(parts) == 0 { // it is of a newsroom that had no archive
		return errors.Join(copied(0, archive.Verify(ctx, store, needed...)))
	}
	return errors.Join(copied(give(ctx, store, c.kept(), needed...)))
}

func (c restoreCmd) rehearse(ctx context.Context, cfg config, store newsroom.Archive, r intake.Recovery) error {
	rebuild := recoverShowing
	if c.Folder != "" {
		store = c.kept()
		cfg.node.Archives = nil
		rebuild = c.recoverCopy
	}
	var got intake.Recovered
	findNeeded := func() (needed []archive.Part, err error) {
		got, err = rehearseIn(ctx, cfg, r, rebuild, func(rebuilt config) (err error) {
			if c.Folder == "" {
				needed, err = archive.NeededOnDisk(ctx, rebuilt.node)
			} else { // every cell's
				needed, err = archive.Needed(cfg.node, c.spool(), archive.KeptBy)
			}
			return err
		})
		return needed, err
	}
	err := archive.VerifyLive(ctx, store, findNeeded)
	if err == nil {
		fmt.Printf("A restore would work: cell %d was rebuilt%s, and every part of its documents and history was read. Nothing has changed.\n", cfg.node.Cell, asOf(got))
	}
	return explainRefusal(err)
}

// mendArchive gives it what the desks need now, which is not what they needed at the backup.
func (c restoreCmd) mendArchive(ctx context.Context, cfg config, store newsroom.Archive) error {
	err := c.mendOnce(ctx, cfg, store)
	if errors.Is(err, newsroom.ErrLost) { // it may have been deleted meanwhile
		err = c.mendOnce(ctx, cfg, store)
	}
	return err
}

func (c restoreCmd) mendOnce(ctx context.Context, cfg config, store newsroom.Archive) error {
	ask := func(path string) error { return wickCluster(ctx, io.Discard, "backup", cfg.Intake, path) }
	needed, unasked := neededIn(cfg, ask)
	for began := time.Now(); unasked != nil && ctx.Err() == nil && time.Since(began) < askPatience; {
		time.Sleep(askPatience / 10)
		needed, unasked = neededIn(cfg, ask)
	}
	if unasked == nil {
		return c.fill(ctx, store, needed, archive.Overrule)
	}
	needed, err := archive.Needed(cfg.node, c.spool(), archive.KeptBy)
	if err != nil {
		return fmt.Errorf("%s: %w", c.spool(), err)
	}
	return errors.Join(c.fill(ctx, store, needed, archive.Copy), fmt.Errorf("the desks could not all be asked what they need, so this went by the backup. "+
		"Newer parts may still be lost, and deleted ones back. Once every cell serves, run this again, and then `sweep`: %w", unasked))
}
