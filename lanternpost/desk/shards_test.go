package desk

import (
	"net/http"
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
)

func TestADeskTellsOnlyEditorsWhichShardsItOwns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o := open(t)
		o.stranger().want(http.StatusUnauthorized, "GET", "/api/shards", nil)
		mara := o.editor("mara", false)
		o.pass(time.Minute) // a code works once
		mara.login(http.StatusOK, "mara", passphrase, o.code())
		mara.await("/api/shards", `{"cell":0,"shards":[0,1,2,`, true)
		mara.await("/api/shards", `,58,59]}`, true)
	})
}
