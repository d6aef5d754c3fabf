// Package trial switches on the rules that journal/recovery.md compares. WICK_TRIAL names them, as in "keepkey,pace=2".
package trial

import (
	"os"
	"strconv"
	"strings"
)

func number(name string) float64 {
	for rule := range strings.SplitSeq(os.Getenv("WICK_TRIAL"), ",") {
		key, text, has := strings.Cut(rule, "=")
		if key != name {
			continue
		}
		if !has {
			return 1
		}
		value, _ := strconv.ParseFloat(text, 64)
		return value
	}
	return 0
}

func on(name string) bool { return number(name) > 0 }

// At the authorities.
var (
	KeepKey  = number("keepkey")  // seconds for which an absent relay keeps its generation
	NameAway = on("nameaway")     // and the source names its blocks all the same
	FastLoss = number("fastloss") // seconds in which the view's loss follows a large change
	Outage   = number("outage")   // the view says that no probe returns; a desk then keeps one part in so many
	Counter  = number("counter")  // the view counts recoveries; sources give aid within so many seconds
	Evict    = on("evict")        // relays that are much worse than their layer leave
)

// At the intake.
var (
	SaveFirst = number("savefirst") // a patient supply is saved at once, if fewer than so many saved blocks work
	Patience  = number("patience")  // round trips, in place of 15
	Leave     = on("leave")         // an owner saves before it hands a session over
	LastTry   = number("lasttry")   // 1: no worth forbids a block; 2: no relay's loss does
	Pace      = number("pace")      // a burst's first copies are counted in blocks, and not in worth
	Ration    = number("ration")    // in a burst on doubtful blocks, the trickle leaves so many
	Loops     = on("loops")         // replies make up for the loss that loops measure
	Tell      = on("tell")          // and the snapshot tells the source that loss
	SkipFirst = on("skipfirst")     // a block whose first hop is plainly down counts for nothing
	Tries     = on("tries")         // a try of the reserve's is sized by the loss
)

// At the source.
var (
	OpenCopies = on("opencopies")   // an opening's rounds are sized for the whole loss
	NoJam      = number("nojam")    // silence is no sign of a jam. 1: once a welcome came promptly, or the loss is high; 2: ever
	Insist     = on("insist")       // an opening insists in a jam too, while no answer has shown that
	Grace      = number("grace")    // seconds that a whole round of aid earns, in place of 28
	Capacity   = number("capacity") // of the shapes' stocks
	Budget     = number("budget")   // after a loss, a quiet source keeps only so many blocks, until a time within five minutes
	JamCap     = number("jamcap")   // silence shows a jam of at most so many round trips
	Joined     = on("joined")       // aid starts again some time after a node of the cell has joined
)

// Deletions.
var (
	NoGrace    = on("nograce")
	NoBackdate = on("nobackdate")
	NoLookout  = on("nolookout")
	NoLossy    = on("nolossy")
	NoHalve    = on("nohalve")
	NoInsist   = on("noinsist")
	NoDoubted  = on("nodoubted")
	NoPause    = on("nopause")
	NoTopUp    = on("notopup")
	NoRelink   = on("norelink")
	NoContact  = on("nocontact")
)
