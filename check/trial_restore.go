package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// goingBack restores an old backup twice, and so loses messages and whole conversations that were saved.
// Between the two, one machine's sources start with a wrong clock.
var goingBack = trial{name: "an old backup is restored", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	o := newOperator(w, dice)
	sleep(ctx, 20*time.Second)
	if err := o.goBack(ctx); err != nil {
		return err
	}
	m := draw(dice, w.find("source"))
	by := draw(dice, []int64{2 * hour, -2 * hour, year})
	w.announce("the clock of %s is off by %d s", m.name, by)
	m.turn(clockKnob, by)
	w.order(clockFile, m.name)
	w.watch(ctx, debt{Except: m.name}, stallLimit+15*time.Second)
	w.withdraw(clockFile)
	m.turn(clockKnob, 0)
	if err := w.heal(ctx); err != nil {
		return err
	}
	return o.goBack(ctx)
}}

func (o *operator) goBack(ctx context.Context) error {
	backup := filepath.Join(o.scratch, "backup")
	if err := command(o.mark.Wick, "cluster", "backup", o.ownFile(), backup); err != nil {
		return err
	}
	o.order(lateFile, "")
	o.watch(ctx, everything, 20*time.Second)
	o.announce("every disk is lost, and a backup is restored")
	killAll(o.members())
	o.write(line{Kind: wentStale})
	if err := o.restore(draw(o.dice, o.members()), backup, "--go-back"); err != nil {
		return err
	}
	return o.heal(ctx)
}

// documentsGoBack has each source upload a document before the backup, and one after. Half of them say nothing else,
// so all that they lose is one finished stream. The first documents must be there to download, and no source may go on
// believing in the second.
var documentsGoBack = trial{name: "a backup with documents is restored", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	const probing = 75 * time.Second // for a silent source to hear from the newsroom
	desks := w.find("intake")
	backup := filepath.Join(w.scratch, "backup")
	w.order(lateFile, "")
	w.order(papersFile, "first")
	w.watch(ctx, everything, 25*time.Second)
	w.order(hushFile, "")
	w.watch(ctx, everything, 0)
	w.write(line{Kind: backedUp})
	if err := command(deskBeside(w.mark.Wick), "backup", draw(dice, desks).deskFile(), backup); err != nil {
		return err
	}
	w.order(papersFile, "second")
	w.watch(ctx, everything, 20*time.Second)
	w.announce("every disk is lost, and the archive too, and a backup is restored")
	killAll(desks)
	for _, m := range desks {
		w.must(shell(`rm -rf $1/*`, m.disk))
	}
	if w.bucket && !w.tell(ctx, emptyFile, w.find("editor"), emptied, recovery) {
		return errors.New("the bucket was not emptied")
	}
	w.write(line{Kind: wentStale})
	if err := w.restoreDesk(draw(dice, desks), backup, "--go-back"); err != nil {
		return err
	}
	startAll(desks)
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	w.expect("documents")
	w.watch(ctx, everything, probing)
	return nil
}}

// blocksGoBack restores a backup whose stocks have been spent since, and gives each node its shelf of that time too.
var blocksGoBack = trial{name: "a backup is restored, with its shelves", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	o := newOperator(w, dice)
	backup := filepath.Join(w.scratch, "backup")
	sleep(ctx, 20*time.Second)
	if err := command(w.mark.Wick, "cluster", "backup", o.ownFile(), backup); err != nil {
		return err
	}
	w.copyShelves()
	sleep(ctx, time.Duration(2+dice.IntN(6))*time.Second) // so short that some sessions lose nothing
	w.announce("every disk is lost, and a backup is restored")
	killAll(o.members())
	w.write(line{Kind: wentBack})
	w.expect(failed)
	if err := o.layBackup(draw(dice, o.members()), backup); err != nil {
		return err
	}
	for _, m := range o.members() {
		m.replaceShelf(m.oldShelf())
	}
	startAll(o.members())
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	w.watch(ctx, everything, 30*time.Second)
	return nil
}}

// partsGoMissing holds a backup to its exit code. Some parts of documents rot in its folder, and it is made again. Then
// the bucket loses them: a new backup must fail, and the old one must bring them back, for the audit to download.
var partsGoMissing = trial{name: "parts go missing", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	desk := func(args ...string) error {
		return command(deskBeside(w.mark.Wick), slices.Insert(args, 1, draw(dice, w.find("intake")).deskFile())...)
	}
	backup := filepath.Join(w.scratch, "backup")
	w.invite(visit{Count: 3, Documents: 2, Size: 500_000})
	if err := w.awaitVisitors(ctx); err != nil {
		return err
	}
	if err := desk("backup", backup); err != nil {
		return err
	}
	parts := documentParts(backup)
	dice.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	parts = parts[:min(len(parts), 5)]
	w.announce("%d parts rot in the backup", len(parts))
	for _, part := range parts {
		w.must(flipBits(part, 1))
	}
	if err := desk("backup", backup); err != nil {
		return err
	}
	w.announce("the bucket loses them")
	for _, part := range parts {
		for _, bucket := range bucketNames {
			w.must(w.deleteFromBucket(bucket, filepath.Base(filepath.Dir(part)), filepath.Base(part)))
		}
	}
	if desk("backup", backup+"-new") == nil {
		w.write(line{Kind: untrue, Text: fmt.Sprintf("a backup succeeds, and lacks %d parts of documents", len(parts))})
	}
	return errors.Join(desk("restore", backup, "--archive-only"), desk("backup", backup+"-new"), w.heal(ctx))
}}

// documentParts returns the files in a backup that are parts of documents.
func documentParts(backup string) []string {
	paths, _ := filepath.Glob(filepath.Join(backup, "*", "*", "*", "*"))
	return slices.DeleteFunc(paths, func(path string) bool {
		file, err := os.Stat(path)
		return err != nil || partNumber(path) == 0 || isSegment(partNumber(path), int(file.Size()))
	})
}

func (w *world) deleteFromBucket(bucket, name, number string) error {
	request, err := http.NewRequest(http.MethodDelete, fmt.Sprintf("http://%s/%s/%s/%s", w.find("editor")[0].address(), bucket, name, number), nil)
	if err != nil {
		return err
	}
	response, err := new(http.Transport).RoundTrip(request) // through no proxy
	if err != nil {
		return err
	}
	return response.Body.Close()
}
