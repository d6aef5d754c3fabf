package editor

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

func TestTheSafeTakesNoConversationFromItsReadersUnasked(t *testing.T) {
	s := newStory(t)
	s.revise(deed{do: "enrol", who: "omar"})
	s.write("")
	open := s.source.State
	s.restrict(deed{who: "omar", some: []string{"omar"}})
	doctored := []sealing.Entry{s.log[0], s.log[1]} // which only the safe is shown
	s.source.State = open
	s.named = nil
	s.restrict(deed{who: "mara", some: []string{"mara"}})
	s.revise(deed{do: "enrol", who: "omar"})

	omar := s.laptops["omar"].Identity()
	asked := request{Format: requestFormat, Editor: omar, Recovery: s.trust.Recovery, List: s.enroller.Verified.Signed, Personnel: s.enroller.Verified.Personnel, Wraps: s.enroller.Wraps}
	asked.Conversations = []requested{{ID: lanternpost.ID{1}, Entries: doctored}}
	file, _, err := Safe{Keys: s.safes, Enrolment: s.enroller.delegate(), Code: codeOf(s.trust.Address, omar, "omar"), Now: s.trust.Began}.Answer(encoded(asked))
	var a answer
	must.Succeed(t, decode(must.Get(file, err)(t), &a, &a.Format, answerFormat))
	for _, c := range a.Conversations {
		for _, m := range c.Messages {
			s.file(sealing.Entry{ID: sealing.EntryID(m.Entry), Kind: m.Kind.Sealed(), Format: sealing.FormatSealed, Body: m.Text})
		}
	}
	if wrong := s.write(""); wrong != "" {
		t.Errorf("after the safe's answer: %s", wrong)
	}
}

func TestAnEarlierHolderOfANameIsRemovedAndALaterIsNot(t *testing.T) {
	holders := []string{"lena", "lena~A7BCDEFGH2JK", "lena~" + screens.NewTag(2), "lena~" + screens.NewTag(9), "lena~" + screens.NewTag(10)}
	for i, listed := range holders {
		for j, present := range holders {
			if got := wasRemoved(screens.Roster{"lena": {ID: present}}, listed); got != (i < j) {
				t.Errorf("while %s has the name, %s is taken for removed: %t", present, listed, got)
			}
		}
	}
}

func TestAKeyGoesIfNothingSaysWhetherItsHolderCameFirst(t *testing.T) {
	if !wasRemoved(screens.Roster{"lena": {ID: "lena~A7BCDEFGH2JK"}}, "lena~B7BCDEFGH2JK") {
		t.Error("sources go on sealing to a key that may be an earlier holder's")
	}
}
