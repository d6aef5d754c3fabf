package editor

// The page of keys, and the same as JSON.

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

//go:embed keys.html
var keysHTML string

var keysPage = template.Must(template.New("").Funcs(template.FuncMap{"join": strings.Join, "has": slices.Contains[[]string]}).Parse(keysHTML))

// Keys is how a program's keys, and the newsroom's, stand.
type Keys struct {
	Account     string              `json:"account"`
	Fingerprint sealing.Fingerprint `json:"fingerprint"`
	// Code is what a colleague types to trust this program's key.
	Code     string `json:"code"`
	Enrolled bool   `json:"enrolled"`
	// Enrolling says that this folder has the enrolment key, and Restart that its first list waits for [Program.Restart].
	Enrolling bool `json:"enrolling"`
	Restart   bool `json:"restart"`
	// Ready says that the program can read and write, and has caught up.
	Ready   bool          `json:"ready"`
	Serial  uint64        `json:"serial"`
	Expires time.Time     `json:"expires,omitzero"`
	Editors []KeyedEditor `json:"editors"`
	Teams   []KeyedTeam   `json:"teams"`
	// Waiting names the accounts whose programs have left a key that is not enrolled. It is a desk's word.
	Waiting []string `json:"waiting"`
	Notices []string `json:"notices"`

	seen map[uint16]seenKey // by team
}

// A KeyedEditor is one enrolment.
type KeyedEditor struct {
	Name        string              `json:"name"`
	ID          string              `json:"id"`
	Fingerprint sealing.Fingerprint `json:"fingerprint"`
	Teams       []uint16            `json:"teams"`
	Former      bool                `json:"former"`
}

// A KeyedTeam is a team in the key list.
type KeyedTeam struct {
	Number  uint16   `json:"number"`
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

// Keys first takes what is new at the desks. If they fail, that is among its notices.
func (p *Program) Keys(ctx context.Context) (Keys, error) {
	store, err := p.exchangeKeys(ctx)
	if err == screens.ErrSignedOut {
		return Keys{}, err
	}
	k := p.keyring.Load()
	s := p.folder.secrets()
	me := p.me.Identity()
	keys := Keys{
		Account: s.Account, Fingerprint: me.Fingerprint(), Code: codeOf(p.cfg.Address, me, s.Account), Serial: k.published,
		Enrolling: s.enrols(), Restart: s.enrols() && s.needsRestart(store), Ready: p.checkReady(k) == nil,
		Editors: []KeyedEditor{}, Teams: []KeyedTeam{}, Waiting: []string{}, Notices: append([]string{}, p.notices(k)...),
	}
	if err != nil {
		keys.Notices = append(keys.Notices, err.Error())
	}
	for _, applicant := range applicants(store) {
		if _, known := k.people[applicant.Identity.Fingerprint()]; !known && applicant.Identity != me {
			keys.Waiting = append(keys.Waiting, applicant.Name)
		}
	}
	if k.List != nil {
		keys.describe(&revision{list: k.List, personnel: k.Personnel})
	}
	return keys, nil
}

func (keys *Keys) describe(r *revision) {
	keys.Enrolled = r.list.Member(keys.Fingerprint, 0)
	keys.Expires = r.list.Expires
	for _, editor := range r.personnel.Editors {
		teams := append([]uint16{}, r.teamsOf(editor.Identity)...)
		keys.Editors = append(keys.Editors, KeyedEditor{editor.Name, editor.Account, editor.Identity.Fingerprint(), teams, len(teams) == 0})
	}
	for _, team := range r.list.Teams {
		keyed := KeyedTeam{team.Number, team.Name, []string{}}
		keys.seen = with(keys.seen, team.Number, keyOfTeam(team))
		for _, member := range r.members(team.Number) {
			keyed.Members = append(keyed.Members, member.Name)
		}
		keys.Teams = append(keys.Teams, keyed)
	}
}

// An order has the arguments of any change of keys.
type order struct {
	Name, Code string
	Earlier    bool
	Members    []string
	Codes      map[string]string
	OldKey     string `json:"old_key"`
	seen       *seenKey
}

func orderOf(form url.Values) order {
	o := order{Name: form.Get("name"), Code: form.Get("code"), Earlier: form.Has("earlier"), Members: form["member"], Codes: map[string]string{}, OldKey: form.Get("old_key")}
	o.seen = new(seenKey(form.Get("seen")))
	for line := range strings.Lines(form.Get("codes")) {
		if fields := strings.Fields(line); len(fields) > 0 {
			o.Codes[fields[0]] = strings.Join(fields[1:], "")
		}
	}
	return o
}

func (p *Program) carryOut(ctx context.Context, verb string, o order) error {
	switch verb {
	case "enrol":
		return p.Enrol(ctx, o.Name, o.Code, o.Earlier)
	case "remove":
		return p.remove(ctx, o.Name, o.seen)
	case "team":
		return p.setTeam(ctx, o.Name, o.Members, o.seen)
	case "share":
		return p.Share(ctx, o.Name, o.Code)
	case "renew":
		return p.Renew(ctx)
	case "restart":
		return p.Restart(ctx, o.Codes, o.OldKey)
	}
	return screens.ErrNoPage
}

func (p *Program) routeKeys(s *screens.Screens) {
	call := func(pattern string, fn func(http.ResponseWriter, *http.Request) error) {
		s.Route(pattern, func(w http.ResponseWriter, r *http.Request, _ screens.Person) (string, template.HTML, error) {
			return "", "", fn(w, r)
		})
	}
	s.Route("GET /keys", func(_ http.ResponseWriter, r *http.Request, _ screens.Person) (string, template.HTML, error) {
		return p.showKeys(r, nil)
	})
	s.Route("POST /keys/{verb}", p.keysForm)
	call("GET /api/keys", p.apiKeys)
	call("POST /api/keys/{verb}", p.apiOrder)
	for _, root := range []string{"GET /keys/", "GET /api/keys/"} {
		call(root+"request", download("recovery-request.json", p.Request))
		call(root+"list", download("key-list.charter", p.signedList))
	}
}

type filledForm struct {
	Verb string
	order
}

// formFor returns a form as it was sent, if the request is a refused one of its own.
func formFor(r *http.Request, verb string) filledForm {
	if r.PathValue("verb") != verb {
		return filledForm{verb, order{Earlier: true}}
	}
	return filledForm{verb, orderOf(r.PostForm)}
}

func (p *Program) showKeys(r *http.Request, cause error) (string, template.HTML, error) {
	keys, err := p.Keys(r.Context())
	if err != nil {
		return "", "", cmp.Or(cause, err)
	}
	var page strings.Builder
	err = keysPage.Execute(&page, struct {
		Keys
		Done         bool
		Seen         map[uint16]seenKey
		Enrol, Share filledForm
	}{keys, r.Form.Has("done"), keys.seen, formFor(r, "enrol"), formFor(r, "share")})
	return "Keys", template.HTML(page.String()), cmp.Or(cause, err)
}

func (p *Program) keysForm(w http.ResponseWriter, r *http.Request, _ screens.Person) (title string, page template.HTML, err error) {
	if verb := r.PathValue("verb"); verb == "answer" {
		err = p.takeUpload(r)
	} else {
		err = p.carryOut(r.Context(), verb, orderOf(r.PostForm))
	}
	if err != nil {
		return p.showKeys(r, err)
	}
	http.Redirect(w, r, "/keys?done", http.StatusSeeOther)
	return "", "", nil
}

var errNoFile = screens.BadInput("That file did not arrive, or is too large. Choose the safe's answer, and send it again.")

func (p *Program) takeUpload(r *http.Request) error {
	parts, err := r.MultipartReader()
	if err != nil {
		return errNoFile
	}
	file, err := parts.NextPart()
	if err != nil {
		return errNoFile
	}
	return p.readAnswer(r.Context(), file)
}

func (p *Program) readAnswer(ctx context.Context, r io.Reader) error {
	file, err := io.ReadAll(r)
	if err != nil {
		return errNoFile
	}
	return p.TakeAnswer(ctx, file)
}

func (p *Program) apiKeys(w http.ResponseWriter, r *http.Request) error {
	keys, err := p.Keys(r.Context())
	if err == nil {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(keys) // it fails only if the client has gone
	}
	return err
}

func (p *Program) apiOrder(w http.ResponseWriter, r *http.Request) (err error) {
	var o order
	if verb := r.PathValue("verb"); verb == "answer" {
		err = p.readAnswer(r.Context(), r.Body)
	} else if bad := screens.ReadJSON(r.Body, &o); bad != nil {
		err = screens.BadInput("The body is not the JSON that docs/editor.md describes: " + bad.Error() + ".")
	} else {
		err = p.carryOut(r.Context(), verb, o)
	}
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func download(name string, content func(context.Context) ([]byte, error)) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		file, err := content(r.Context())
		if err == nil {
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("Content-Disposition", "attachment; filename="+name)
			w.Write(file)
		}
		return err
	}
}
