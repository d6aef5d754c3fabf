package desk

// A form is refused if another editor has filed its conversation since the page was shown. Mostly the two have changed
// different things. The browser is then sent round again with the new version, and so both changes hold. A request that
// was given up has no browser to follow that, and still undoes nothing.

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"example.org/wick/lanternpost/newsroom"
)

// clashes reports whether an action would replace something other than its form showed.
func (v *visit) clashes(action string, now newsroom.Summary) bool {
	form := v.r.PostForm
	switch action {
	case "label", "unlabel", "unread", "unspam":
		return false
	case "assign":
		return !form.Has("was") || form.Get("was") != now.Assignee
	case "restrict":
		return !form.Has("was") || form.Get("was") != strings.Join(now.Editors, ",")
	}
	return true // whoever has just filed it may know that it is no spam
}

// finishFiling is finish, for a form that changes how a conversation is filed.
func (d *Desk) finishFiling(v *visit, action string, err error) error {
	if !errors.Is(err, newsroom.ErrChanged) {
		return v.finish(err, "")
	}
	now, err := d.look(v)
	if err != nil {
		return err
	}
	v.result = result{Outcome: outcomeFailed, Reason: "Another editor had just filed the conversation"}
	if v.clashes(action, now.Summary) {
		return problem{http.StatusConflict, "Nothing was done, because another editor has just filed this conversation. " + filedAs(now.Summary) + " Look at it again."}
	}
	http.Redirect(v.w, v.r, v.r.URL.Path+"?version="+now.Version().String(), http.StatusTemporaryRedirect)
	return nil
}

func filedAs(s newsroom.Summary) string {
	spam := "is not spam"
	if s.Spam {
		spam = "is spam"
	}
	return fmt.Sprintf("It is now assigned to %s, is visible to %s, %s, and has these labels: %s.", cmp.Or(nameOf(s.Assignee), "nobody"),
		cmp.Or(strings.Join(namesOf(s.Editors), ", "), "all editors"), spam, cmp.Or(strings.Join(s.Labels, ", "), "none"))
}
