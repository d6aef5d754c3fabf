package conversation

// What a source is told beside its history: that it has every reply, and whether other sessions have done anything.

import (
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

func (s *Step) takePoll(p format.Poll) {
	s.Poll = &PendingPoll{p.Number, s.Count[tipline.FromEditor]}
	s.dirty = true
}

// answerPoll comes after all that waits has been written. A void conversation sends no more replies.
func (s *Step) answerPoll() {
	if s.Poll == nil || s.over() {
		return
	}
	delivered := s.Out.Saved >= s.Poll.Replies && s.Out.Next >= s.AudienceEnd
	if (delivered || s.Void) && s.write(format.Encode(format.Poll{Number: s.Poll.Number})) {
		s.Poll = nil
	}
}

// noteActivity records what the last session did, before a return takes its place. With no record, it may have done anything.
func (s *Step) noteActivity() {
	frame, _, _ := format.Decode(s.tx.Get(activityKey))
	activity, recorded := frame.(format.Activity)
	did := map[format.Kind]bool{format.Message: s.FiledMessage, format.Reply: s.Out.Saved > s.Fresh, format.Document: s.FiledDocument}
	for _, kind := range format.ActivityKinds {
		if did[kind] || !recorded {
			*activity.Of(kind) = format.SessionTag(s.Session, kind)
		}
	}
	s.tx.Put(activityKey, format.Encode(activity))
}
