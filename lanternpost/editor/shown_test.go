package editor

import (
	"bytes"
	"context"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
)

// A poorLink stands before the desks.
type poorLink struct {
	Desks
	cut, silentCell, slow atomic.Bool
}

func (l *poorLink) Who(ctx context.Context) (screens.Person, error) {
	if l.cut.Load() {
		<-ctx.Done()
		return screens.Person{}, errSilent
	}
	return l.Desks.Who(ctx)
}

func (l *poorLink) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	if l.cut.Load() || l.silentCell.Load() {
		return nil, errSilent
	}
	return l.Desks.Submit(ctx, s)
}

func (l *poorLink) ChangesNow(ctx context.Context, cursor string) (filing.Changes, error) {
	if l.silentCell.Load() {
		return filing.Changes{Cursor: cursor, Silent: []int{0}}, nil
	}
	return l.Desks.ChangesNow(ctx, cursor)
}

// Document gives 100 bytes a second, if the link is slow.
func (l *poorLink) Document(ctx context.Context, p screens.Part) (lanternpost.Document, io.ReadCloser, error) {
	doc, content, err := l.Desks.Document(ctx, p)
	if err == nil && l.slow.Load() {
		content = trickle{content, ctx}
	}
	return doc, content, err
}

type trickle struct {
	io.ReadCloser
	ctx context.Context
}

func (t trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	if err := t.ctx.Err(); err != nil {
		return 0, err
	}
	return t.ReadCloser.Read(p[:min(len(p), 100)])
}

// onAPoorLink returns mara, who has read a tip of each text.
func onAPoorLink(t *testing.T, texts ...string) (mara *laptop, link *poorLink, sources []*rig.Source) {
	w := unsealedOn(t, rig.StartThin)
	mara = w.laptop("mara")
	mara.stop()
	link = &poorLink{Desks: mara.desks.Desks}
	mara.desks.Desks = link
	mara.start()
	w.name(mara)
	mara.join().awaitReady()
	for _, text := range texts {
		sources = append(sources, w.tip(0, text))
	}
	mara.lists("", slices.Sorted(slices.Values(texts))...)
	return mara, link, sources
}

func valuesIn(page, name string) (all []string) {
	for _, match := range regexp.MustCompile(`name="`+name+`" value="([^"]*)"`).FindAllStringSubmatch(page, -1) {
		all = append(all, match[1])
	}
	return all
}

func TestAReplyToManyWaitsForASilentCell(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		link.silentCell.Store(true)
		b := mara.bulk("POST", "", object{"id": "1", "text": "thanks", "conversations": []lanternpost.ID{sources[0].ID}})
		link.silentCell.Store(false)
		if b := mara.awaitBulk(b.ID); b.Sent != 1 {
			t.Errorf("the report is %+v", b)
		}
	})
}

func TestAReplyToManyNamesWhoHasVoidedOrWrittenSinceItsPage(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "stays", "writes", "voids early", "voids late")
		_, page := mara.submit("POST", "/bulk", url.Values{"do": {"reply"}, "id": valuesIn(mara.browse("/"), "id")})
		mara.say(sources[1], "wait, there is more")
		mara.reads(sources[1], "writes", "wait, there is more")
		must.Succeed(t, sources[2].Void(t.Context()))
		link.silentCell.Store(true)
		location, _ := mara.submit("POST", "/replies", url.Values{"id": valuesIn(page, "id"), "to": valuesIn(page, "to"), "text": {"no story"}})
		must.Succeed(t, sources[3].Void(t.Context()))
		link.silentCell.Store(false)
		b := mara.awaitBulk(strings.TrimPrefix(location, "/replies/"))
		why := map[lanternpost.ID]string{}
		for _, missed := range b.Missed {
			why[missed.ID] = missed.Why
		}
		if b.Sent != 1 || !strings.Contains(why[sources[1].ID], "since it was shown") || why[sources[2].ID] != whyVoid || why[sources[3].ID] != whyVoid {
			t.Errorf("the report is %+v", b)
		}
	})
}

func TestWithNoDeskASendingStopsAndFormsComeBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		link.silentCell.Store(true)
		b := mara.bulk("POST", "", object{"id": "1", "text": "thanks", "conversations": []lanternpost.ID{sources[0].ID}})
		link.cut.Store(true)
		time.Sleep(2 * whoLasts)
		if _, page := mara.submit("POST", "/replies/"+b.ID, url.Values{"stop": {"1"}}); !strings.Contains(page, "No further copy goes") {
			t.Fatalf("the stop is answered with %s", page)
		}
		mara.call(503, "GET", "/api/replies/"+b.ID, nil)
		token := mara.token
		mara.token = "a stranger's"
		mara.call(503, "GET", "/api/replies/"+b.ID, nil)
		mara.token = token

		for route, form := range map[string]url.Values{
			"/replies": {"to": slices.Repeat([]string{strings.Repeat("0", 150)}, screens.MaxBulk), "text": {"what I typed"}},
			"/saved":   {"name": {"Thanks"}, "words": {"what I typed"}},
		} {
			if _, page := mara.submit("POST", route, form); !strings.Contains(page, "what I typed</textarea>") {
				t.Errorf("%s does not give its text back", route)
			}
		}
		link.silentCell.Store(false)
		link.cut.Store(false)
		time.Sleep(time.Minute)
		if !strings.Contains(mara.browse("/replies/"+b.ID), whyStopped) || mara.program.BulkReplies()[0].Sent != 0 {
			t.Fatalf("the sending went on: %+v", mara.program.BulkReplies())
		}
	})
}

// choose gives a conversation's page a file, and returns the ID of its review.
func (l *laptop) choose(s *rig.Source, name string) string {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	io.WriteString(must.Get(form.CreateFormFile("file", name))(l.t), "the terms")
	form.Close()
	pages := must.Get(url.Parse(l.pages))(l.t)
	r := must.Get(http.NewRequest("POST", "http://127.0.0.1:"+pages.Port()+"/c/"+s.ID.String()+"/files", &body))(l.t)
	r.Host = pages.Host
	r.Header.Set("Content-Type", form.FormDataContentType())
	r.AddCookie(&http.Cookie{Name: "lanternpost-editor", Value: l.token})
	response := must.Get(scripts.Transport.RoundTrip(r))(l.t)
	response.Body.Close()
	return must.Get(response.Location())(l.t).Query().Get("review")
}

func TestALaterPressIsToldWhatBecameOfAFile(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		s := sources[0]
		page := "/c/" + s.ID.String()
		review := mara.choose(s, "terms.txt")
		press := func(button, want string) {
			t.Helper()
			if _, got := mara.submit("POST", page+"/attach", url.Values{"review": {review}, "name": {"terms.txt"}, button: {"1"}}); !strings.Contains(got, want) {
				t.Fatalf("%s gives %s", button, got)
			}
		}
		link.silentCell.Store(true)
		press("send", "do not choose it again")
		press("send", "do not choose it again")
		press("discard", "too late to hold that file back")
		if !strings.Contains(mara.browse(page), "still on its way") {
			t.Error("the conversation does not say that the file is on its way")
		}
		link.silentCell.Store(false)
		mara.isTold("has now reached the desks")
		mara.reads(s, "one", "terms.txt")
	})
}

func TestAFileThatIsHeldUpHoldsUpNothingElse(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, _, sources := onAPoorLink(t, "one")
		s := sources[0]
		began := make(chan bool, 4)
		goOn := make(chan bool)
		filed := make(chan int)
		mara.desks.submit.Store(new(func(ctx context.Context, s screens.Submission) ([]int, error) {
			if s.Content != nil {
				began <- true
				select {
				case <-goOn:
				case <-ctx.Done():
				}
			}
			return mara.desks.Desks.Submit(ctx, s)
		}))
		go func() {
			status, _ := mara.attach(s, "id=1", "terms.txt", []byte("the terms"))
			filed <- status
		}()
		<-began
		mara.reply(s, "a file follows")
		mara.restrict(s, "mara")
		close(goOn)
		if status := <-filed; status != 200 {
			t.Fatalf("the file gives %d", status)
		}
		mara.reply(s, "that was it")
		mara.reads(s, "one", "a file follows", "terms.txt", "that was it")
		mara.hears(s, "that was it")
	})
}

func TestAnEditorsFileIsDownloadedAndExportedOnASlowLink(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		content := noise(13_000) // which takes over two minutes
		mara.attaches(sources[0], "1", "terms.bin", content)
		link.slow.Store(true)
		if got := mara.call(200, "GET", path(sources[0])+"/documents/1", nil); !bytes.Equal(got, content) {
			t.Error("the download has other bytes")
		}
		mara.call(200, "GET", path(sources[0])+"/export", nil)
	})
}

func TestTheProgramReplacesNoReadersWithNoVersion(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, _, sources := onAPoorLink(t, "one")
		mara.hire("omar", true)
		alone := object{"editors": []string{"mara"}}
		mara.call(204, "PATCH", path(sources[0]), alone)
		mara.call(204, "PATCH", path(sources[0]), alone)
		for _, wider := range [][]string{{"mara", "omar"}, {}} {
			mara.restrict(sources[0], wider...)
			mara.call(428, "PATCH", path(sources[0]), alone)
		}
	})
}

func TestAnEditorWithoutThePastIsToldBeforeWritingToMany(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, _, _ := onAPoorLink(t, "one")
		omar := mara.hire("omar", false)
		_, page := omar.submit("POST", "/bulk", url.Values{"do": {"reply"}, "id": valuesIn(omar.browse("/"), "id")})
		if !strings.Contains(page, "None of these can be answered") {
			t.Errorf("the page is %s", page)
		}
	})
}

func TestASignInThatHasEndedReadsNothingWhileNoDeskAnswers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		link.silentCell.Store(true)
		b := mara.bulk("POST", "", object{"id": "1", "text": "thanks", "conversations": []lanternpost.ID{sources[0].ID}})
		token := mara.token
		mara.token = "ended elsewhere"
		link.cut.Store(true)
		mara.call(503, "DELETE", "/api/replies/"+b.ID, nil)
		if mara.program.BulkReplies()[0].Done {
			t.Error("a token that no desk has vouched for has stopped the sending")
		}
		mara.program.logins.vouched.Store(mara.token, true)
		mara.call(503, "GET", "/api/replies/"+b.ID, nil)
		mara.call(503, "DELETE", "/api/replies/"+b.ID, nil)
		mara.token = token
		link.silentCell.Store(false)
		link.cut.Store(false)
		time.Sleep(time.Minute)
		if got := mara.program.BulkReplies()[0]; got.Sent != 0 || !got.Done || !got.NeedsEditor() {
			t.Errorf("the report is %+v", got)
		}
	})
}

func TestACopyThatWaitedSparesAConversationThatHasChanged(t *testing.T) {
	if known.Bug(t, "3464", "the copy has gone") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		link.silentCell.Store(true)
		mara.bulk("POST", "", object{"id": "1", "text": "thanks", "conversations": []lanternpost.ID{sources[0].ID}})
		sources[0].Say("do not write to me here")
		time.Sleep(10 * time.Second)
		link.silentCell.Store(false)
		time.Sleep(time.Minute)
		if mara.program.BulkReplies()[0].Sent != 0 {
			t.Error("the copy has gone")
		}
	})
}

func TestAStopWithNoDeskOutlastsItsSignIn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mara, link, sources := onAPoorLink(t, "one")
		link.silentCell.Store(true)
		b := mara.bulk("POST", "", object{"id": "1", "text": "a mistake", "conversations": []lanternpost.ID{sources[0].ID}})
		token := mara.token
		mara.token = "ends before a desk is reached"
		mara.program.logins.vouched.Store(mara.token, true)
		link.cut.Store(true)
		mara.call(503, "DELETE", "/api/replies/"+b.ID, nil) // which says that the sending will stop
		mara.token = token
		link.silentCell.Store(false)
		link.cut.Store(false)
		time.Sleep(time.Minute)
		if mara.program.BulkReplies()[0].Sent > 0 {
			t.Error("the copy has gone")
		}
	})
}
