package record

import (
	"bytes"
	"encoding/json"
	"hash/crc32"
	"io"

	"example.org/wick/internal/lab/scenario"
)

// Everywhere is the district of a line that the judges of all districts need.
const Everywhere = -1

// District says which of so many districts is to judge a line, given its Ev and its Session.
// All the lines about one session go to one district, and those about no session to the first.
func District(ev, session string, districts int) int {
	if ev == Fault || ev == Undo {
		return Everywhere
	}
	if session == "" {
		return 0
	}
	number, named := scenario.SessionNumber(session)
	if named {
		return number % districts
	}
	// No source has claimed this ID, but what the intake did with its blocks is still judged.
	return int(crc32.ChecksumIEEE([]byte(session)) % uint32(districts))
}

// A Claim says that a session's ID, by which alone the intake knows it, belongs to a district.
type Claim struct {
	ID             string
	Cell, District int
}

// Claims lists the IDs that some processes have named in their parts in dir.
func Claims(dir string, processes []string, districts int) (claims []Claim, err error) {
	err = eachLineOf(dir, processes, func(line []byte) error {
		if eventOf(line) != Named {
			return nil
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
		claims = append(claims, Claim{ID: e.ID, Cell: e.Cell, District: District(e.Ev, e.Session, districts)})
		return nil
	})
	return claims, err
}

// Deal copies each line that some processes have written in dir, unchanged, to the writer of its district.
func Deal(dir string, processes []string, claims []Claim, districts []io.Writer) error {
	claimed := map[string]int{}
	for _, c := range claims {
		claimed[c.ID] = c.District
	}
	everywhere := io.MultiWriter(districts...)
	return eachLineOf(dir, processes, func(line []byte) error {
		session := sessionOf(line)
		district, known := claimed[session]
		if !known {
			district = District(eventOf(line), session, len(districts))
		}
		to := everywhere
		if district != Everywhere {
			to = districts[district]
		}
		_, err := to.Write(line)
		return err
	})
}

func eachLineOf(dir string, processes []string, each func(line []byte) error) error {
	for _, process := range processes {
		if err := eachLine(dir, process+".", each); err != nil {
			return err
		}
	}
	return nil
}

func sessionOf(line []byte) string {
	_, rest, _ := bytes.Cut(line, []byte(sessionKey))
	session, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(session)
}
