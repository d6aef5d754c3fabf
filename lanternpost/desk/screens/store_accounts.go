package screens

import (
	"slices"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// A Person is the latest holder of a name.
type Person struct {
	// ID names the person for good. It begins with the Name: see [NameOf].
	ID, Name string
	Admin    bool `json:",omitempty"`
	// Removed says that the name is nobody's now, and Suspended that its holder needs a new invitation.
	Removed, Suspended bool      `json:",omitempty"`
	LastLogin          time.Time `json:",omitzero"`
	// Version is what a form names of the account that its page showed.
	Version string `json:",omitempty"`
	// Teams are those that the account's key is in.
	Teams []uint16 `json:",omitempty"`
}

// A Roster has everyone, by name.
type Roster map[string]Person

// Credentials are what an editor typed to sign in, and the Device of an earlier [Login], if any.
type Credentials struct{ Name, Passphrase, Code, Device string }

// A Login is a sign-in.
type Login struct {
	Token   string
	Expires time.Time
	Editor  Person
	// Device lets nobody in. Shown at later sign-ins, it has them counted apart from a guesser's.
	Device string
}

// A Joining sets up an invited account. The code shows that the authenticator has the secret.
type Joining struct{ Invitation, Version, Passphrase, Secret, Code string }

// An Invitation lets someone set up an account. To ask for one takes only Name and Admin.
type Invitation struct {
	Name   string
	Admin  bool
	Issued time.Time
	By     string // an editor's ID
	Key    string // names it in an [AccountChange], and is of no use in its place
}

// An AccountChange is what an administrator does under People.
type AccountChange struct {
	// Do is "remove", "promote", "demote" or "settle", of a name, or "cancel", of an invitation's Key.
	Do, Of  string
	Version string // the account's, if it is known
}

// A Stranding is some conversations that no editor can read.
type Stranding struct {
	Key, Names string
	Count      int
	// Heirs are the IDs of the editors who may take them over.
	Heirs []string
}

// MayGoTo reports whether an editor is among the Heirs.
func (s Stranding) MayGoTo(id string) bool { return slices.Contains(s.Heirs, id) }

// A HandOver restricts the conversations of a [Stranding]'s Key to one editor instead.
type HandOver struct{ Key, Heir string }

// A Reminder is how one channel's latest reminder stands.
type Reminder struct {
	Channel string
	Due     time.Time
	Sent    bool
	Failure string
}

// Silence lists the cells that did not answer, in order.
type Silence = filing.Silence

// People is what administrators are shown of the newsroom.
type People struct {
	Roster      Roster
	Invitations []Invitation
	Stranded    []Stranding
	Silent      Silence // cells that could not say what is stranded there
	Reminders   []Reminder
	// SourceAddress is the newsroom's, as sources give it to their programs.
	SourceAddress string
	// Warnings are the editors' program's own word.
	Warnings []string `json:"-"`
}

// An AuditQuery picks lines of the audit log. It looks only at what the reader is shown, and so tells nothing more.
type AuditQuery struct {
	Editor       string // a name
	Action       string // any part of one
	Outcome      string
	Conversation string
	After        string // a cursor
}

// An AuditPage is some lines, newest first.
type AuditPage struct {
	Events []Event
	Next   string
	Silent Silence
	Roster Roster
	// Fingerprints are those of the sources of the conversations that the lines name. Only the editors' program knows them.
	Fingerprints map[tipline.ID]tipline.ID `json:"-"`
}

// An Event is one line of the audit log, as a reader may see it.
type Event struct {
	Time          time.Time    `json:"time"`
	Guessed       bool         `json:"date_guessed,omitempty"`
	From          string       `json:"from,omitempty"`
	Action        string       `json:"action"`
	Detail        string       `json:"detail,omitempty"`
	Conversations []tipline.ID `json:"conversations,omitempty"`
	Outcome       string       `json:"outcome,omitempty"`
	Reason        string       `json:"reason,omitempty"`
	// Missed counts the conversations that an action on several is not known to have reached. NotDone names them.
	Missed  int          `json:"missed,omitempty"`
	NotDone []tipline.ID `json:"not_done,omitempty"`
	Paged   bool         `json:"paged,omitempty"`
	// Deleted counts the conversations that it no longer names, and Withheld those that this reader is not shown.
	Deleted  int    `json:"deleted,omitempty"`
	DayOnly  bool   `json:"day_only,omitempty"`
	Withheld int    `json:"withheld,omitempty"`
	Editor   string `json:"editor,omitempty"`
	EditorID string `json:"editor_id,omitempty"`
}

// A Window is a stretch of time in which sessions opened. It includes Since, and not Until.
type Window struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
}

// Leavings counts what opened in a window. Each session is in one of the first five counts.
type Leavings struct {
	Window
	Idle   int `json:"idle"`   // sessions with no conversation
	Empty  int `json:"empty"`  // conversations in which nothing was sent
	Spam   int `json:"spam"`   // those that an editor has marked so
	Unread int `json:"unread"` // those that no editor has opened. A real tip could be among them.
	Kept   int `json:"kept"`   // those that an editor has read, labelled, assigned or written in
	// Bytes is about how much the sources of the spam and the unread have sent in messages.
	Bytes     int64 `json:"bytes"`
	Documents int   `json:"documents"` // likewise
}

// A Purge deletes what is idle or empty in its window, and sets the spam aside.
type Purge struct {
	Window
	// Unread sets the unread aside as well.
	Unread bool `json:"unread"`
}

// Purged is what a Purge has cleared away.
type Purged struct {
	Sessions      int `json:"sessions"` // that had no conversation
	Conversations int `json:"conversations"`
	// Aside counts those among them that it has only set aside.
	Aside int `json:"aside"`
}

// Has reports whether a time is in the window.
func (w Window) Has(t time.Time) bool { return !t.Before(w.Since) && t.Before(w.Until) }
