package source

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/veil"
)

// An Entrance is what it takes to reach a conversation that this computer does not hold.
type Entrance struct {
	Address  wick.Address
	Codename lanternpost.Codename
	// Hides when the source is active: a watcher's attacks score 0.49 to 0.52, where chance is 0.5. Off because it uses about 175 MB an
	// hour, and uploads at 5 KiB/s. Use it if the link may be watched. See journal/bugs/bug-503-the-beat-of-constant-pacing.md.
	Constant bool // pacing
	// NoHistory makes the choice of [Client.WithholdHistory] before anything is written.
	//
	// Whoever gets the codename can read nothing old; the gain was not measured. Off because the source cannot either, and it is for good.
	// Use it if the codename may be seized. See journal/sealing.md.
	NoHistory bool
	// Return brings back the codename's conversation, and ends its session on any other computer. Otherwise one is begun:
	// at once if the codename is from [Entrance.Draw], or else only when every cell has said that it has none.
	Return bool
	// Early has a return to a long history end once its newest messages are here, for a program that shows [View.Coming] to a person.
	// A script leaves it off, since nothing can be sent until the rest has come. See journal/newest-first.md.
	Early bool

	drawn *drawing
}

// A drawing shows that a codename was drawn by this program, so that no cell can have it but the one to which this has sent it.
// Only such a codename may choose its cell.
type drawing struct {
	codename lanternpost.Codename
	address  wick.Address
	cell     *wick.Cell // set once a hello may have left; under the turn
}

// Draw returns e with a fresh codename, to begin under.
func (e Entrance) Draw() Entrance {
	e.Codename = lanternpost.NewCodename()
	e.Return = false
	e.drawn = &drawing{codename: e.Codename, address: e.Address}
	return e
}

func (e Entrance) fresh() bool {
	return !e.Return && e.drawn != nil && e.drawn.codename == e.Codename && e.drawn.address == e.Address
}

// Enter opens a conversation in an empty folder. If it fails it leaves nothing behind, unless replies have come
// that nothing would bring again. The conversation is then open, and the error is at most [ErrUnconfirmed].
func (c *Client) Enter(ctx context.Context, e Entrance) error {
	if !e.Return {
		return c.enterAsSpelt(ctx, e)
	}
	return inAnySpelling(e.Codename, lanternpost.ErrUnknown, func(codename lanternpost.Codename) error {
		e.Codename = codename
		return c.enterAsSpelt(ctx, e)
	})
}

// inAnySpelling tries each spelling of a codename, for as long as they are called wrong.
func inAnySpelling(codename lanternpost.Codename, wrong error, try func(lanternpost.Codename) error) (err error) {
	for _, spelling := range codename.Spellings() {
		err = try(spelling)
		if !errors.Is(err, wrong) {
			break
		}
	}
	return err
}

func (c *Client) enterAsSpelt(ctx context.Context, e Entrance) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	release, err := c.claim(ctx, true)
	if err != nil {
		return err
	}
	defer release()
	if c.Stored() {
		return ErrOccupied
	}
	c.note(e.Codename)
	secret, key := c.prepare(e).await()
	o := opened{settings: settings{Terms: c.Terms(e.Address, secret, e.Constant)}, key: key, asked: new(atomic.Bool)}
	o.settings.Folder, err = c.subfolderFor(secret)
	if err != nil {
		return err
	}
	leftByCrash := slices.Contains(c.subfolders(folderPrefix), o.settings.Folder)
	// Saving the settings, which name the subfolder, is the one step that makes that the conversation.
	err = c.connect(ctx, &o, e)
	if err == nil && leftByCrash && !(e.Early && o.conversation.Status(ctx).Returning) { // its history is only as new as that try
		err = o.conversation.Fetch(ctx)
	}
	if err == nil {
		err = c.commit(&o)
	}
	if err != nil {
		return c.giveUp(ctx, o, e, err)
	}
	c.replace(&o)
	return sweep(c.dir, o.settings.Folder)
}

// subfolderFor returns the subfolder that a crash has left of an earlier try with a secret, or else a new name.
// That try may have chosen a cell, or have the only copy of a reply.
func (c *Client) subfolderFor(secret lanternpost.Secret) (string, error) {
	var tries []string
	for _, name := range c.subfolders(folderPrefix) {
		_, err := lanternpost.Irreplaceable(filepath.Join(c.dir, name), secret)
		if err == nil {
			tries = append(tries, name)
		} else if !unreadable(err) {
			return "", err
		}
	}
	if len(tries) == 0 {
		return folderPrefix + rand.Text(), durable.MkdirAll(c.dir, 0o700)
	}
	return tries[0], lanternpost.Convert(filepath.Join(c.dir, tries[0]), secret, nil, c.paths(tries[1:]))
}

// unreadable reports that no other reading of a subfolder would do better.
func unreadable(err error) bool {
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, wick.ErrWrongKey) || errors.Is(err, wick.ErrDamaged)
}

// connect returns once the newsroom has the conversation. Until then the codename would bring nothing back.
func (c *Client) connect(ctx context.Context, o *opened, e Entrance) error {
	visit := veil.Visit{Return: !e.fresh()}
	if e.fresh() {
		visit.Cell = e.drawn.cell
	}
	if err := c.dial(ctx, o, visit); err != nil {
		return err
	}
	await := o.conversation.WaitReady
	if e.Early {
		await = o.conversation.WaitPreview
	}
	if e.NoHistory {
		await = o.withholdOnEntering
	}
	err := o.conversation.Reconnect(ctx) // if this is what a crash has left, and its session is over
	if err == nil {
		err = await(ctx)
	}
	if e.Return || !errors.Is(err, lanternpost.ErrUnknown) {
		return err
	}
	if err := o.conversation.BeginAgain(ctx); err != nil {
		return err
	}
	return await(ctx)
}

// confirmPatience is how long a source that enters waits for its choice to be confirmed.
const confirmPatience = 10 * time.Second

// withholdOnEntering lets no archive that is down keep a source out. The view then says that the choice is under way.
func (o *opened) withholdOnEntering(ctx context.Context) error {
	if err := o.conversation.BeginWithholding(ctx); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	o.conversation.WithholdHistory(waiting)
	return nil
}

// giveUp clears away an entering that has failed, unless its subfolder must stay.
func (c *Client) giveUp(ctx context.Context, o opened, e Entrance, cause error) error {
	if o.conversation != nil {
		o.conversation.Close()
	}
	dir := filepath.Join(c.dir, o.settings.Folder)
	if cell, chosen := lanternpost.Home(dir, o.settings.Secret); chosen && e.fresh() {
		e.drawn.cell = &cell
	}
	keep, err := lanternpost.Irreplaceable(dir, o.settings.Secret)
	if keep && !errors.Is(cause, ErrLocked) {
		return c.enterAnyway(ctx, o, e)
	}
	if ctx.Err() != nil { // the person has given up
		c.HangUp()
	}
	c.noteTrouble(nil)
	if err == nil || unreadable(err) {
		lanternpost.Erase(dir)
	}
	return cause
}

func (c *Client) enterAnyway(ctx context.Context, o opened, e Entrance) error {
	if err := c.commit(&o); err != nil {
		return err
	}
	if err := c.resume(context.WithoutCancel(ctx), o); err != nil {
		return err
	}
	if e.NoHistory && c.WithholdHistory(ctx) != nil {
		return ErrUnconfirmed
	}
	return nil
}
