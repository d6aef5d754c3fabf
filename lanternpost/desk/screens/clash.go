package screens

// A form is refused if another editor has filed its conversation since the page was shown. Mostly the two have changed
// different things. The browser is then sent round again with the new version, and so both changes hold. A request that
// was given up has no browser to follow that, and still undoes nothing.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"

	"example.org/wick/lanternpost/filing"
)

// clashes reports whether an action would replace something other than its form showed.
func (v *visit) clashes(action string, now filing.Summary) bool {
	form := v.r.PostForm
	switch action {
	case "label", "unlabel", "unread", "unspam", "back":
		return false
	case "assign":
		return !form.Has("was") || form.Get("was") != now.Assignee && form.Get("argument") != now.Assignee
	case "restrict":
		return !form.Has("was") || form.Get("was") != strings.Join(now.Editors, ",")
	}
	return true // whoever has just filed it may know that it is no spam
}

// finishFiling is finish, for a form that changes how a conversation is filed.
func (s *Screens) finishFiling(v *visit, action string, err error) error {
	if !errors.Is(err, ErrChanged) {
		return v.finish(err, "")
	}
	now, err := s.look(v, Looking{From: math.MaxInt32})
	if err != nil {
		return err
	}
	if v.Seen.Version == now.Version() && action == "spam" && !v.live() {
		return s.render(v, "spam-anyway", page{Title: "Mark as spam?", Problem: Problem{Status: http.StatusConflict}, Back: v.conversationPath(), Data: v.Seen})
	}
	if v.Seen.Version == now.Version() {
		return Problem{http.StatusConflict, "Nothing was done, because this conversation has entries that the page did not show. Look at it again."}
	}
	if v.clashes(action, now.Summary) {
		return Problem{http.StatusConflict, "Nothing was done, because another editor has just filed this conversation. " + filedAs(now.Summary) + " Look at it again."}
	}
	v.Seen.Version = now.Version() // the editor has still seen no more entries
	http.Redirect(v.w, v.r, v.r.URL.Path+"?version="+v.Seen.String(), http.StatusTemporaryRedirect)
	return nil
}

func filedAs(s filing.Summary) string {
	spam := "is not spam"
	if s.Spam {
		spam = "is spam"
	}
	return fmt.Sprintf("It is now assigned to %s, is visible to %s, %s, and has these labels: %s.", cmp.Or(NameOf(s.Assignee), "nobody"),
		cmp.Or(strings.Join(NamesOf(s.Editors), ", "), "all editors"), spam, cmp.Or(strings.Join(s.Labels, ", "), "none"))
}
