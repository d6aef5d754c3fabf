package replica

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// At its new level the next release writes every value in a way that this one cannot read.
const rehearsalMark = "\xffwritten at the next level\x00"

func (s *Replica) Seal(c Change) Op {
	if !c.Delete && s.Level() == SpoolFormat.Newest {
		c.Value = append([]byte(rehearsalMark), c.Value...)
	}
	return s.sealAsBefore(c)
}

func (s *Replica) decode(kv *mvccpb.KeyValue) (Entry, error) {
	e, err := s.decodeAsBefore(kv)
	e.Value = bytes.TrimPrefix(e.Value, []byte(rehearsalMark))
	return e, err
}
