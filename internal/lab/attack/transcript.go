package attack

import (
	"crypto/hpke"
	"math/rand/v2"
	"slices"

	"example.org/wick"
	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/sphinx"
)

// A transcript is all that one conversation's packets said.
type transcript struct {
	id     wick.SessionID
	plain  []byte
	blocks map[uint32]sphinx.Block
}

// decrypt reads the conversations' packets. It has their keys from the sources' folders, which is
// easier than from the spool, and the same.
func decrypt(keyFile string, configs []wick.Config, messages [][]byte) ([]transcript, error) {
	handshake, err := handshakeKey(keyFile)
	if err != nil {
		return nil, err
	}
	read := make([]transcript, len(configs))
	for i, cfg := range configs {
		saved, err := folder.Read(cfg.Dir, cfg.Key)
		if err != nil {
			return nil, err
		}
		keys, err := savedKeys(saved)
		if err != nil {
			return nil, err
		}
		read[i] = transcript{id: wick.SessionID(keys.id), blocks: map[uint32]sphinx.Block{}}
		for _, message := range messages {
			if id, hello, message, err := session.Route(message); err == nil && id == keys.id {
				if err := read[i].add(message, hello, handshake, &keys); err != nil {
					return nil, err
				}
			}
		}
	}
	return read, nil
}

// savedKeys returns a session's keys, from the source's folder.
func savedKeys(saved map[string][]byte) (keys sessionKeys, err error) {
	const keysAt = len(session.ID{}) + 32 // after the key that signs its knocks
	secrets := saved["s/"+secretsEntry]
	if len(secrets) < keysAt+2*keySize {
		return keys, errFormat
	}
	keys.id = session.ID(secrets)
	keys.use(secrets[keysAt:])
	return keys, nil
}

func (c *transcript) add(message []byte, hello bool, handshake hpke.PrivateKey, keys *sessionKeys) error {
	if hello {
		plain, err := hpke.Open(handshake, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), append([]byte("wick 1 hello"), c.id[:]...), message[envelopeSize:])
		c.plain = append(c.plain, plain...)
		return err
	}
	h, err := keys.read(message)
	if err != nil {
		return err
	}
	c.plain = append(c.plain, h.plain...)
	for i, block := range h.supply.Blocks {
		c.blocks[uint32(h.supply.First)+uint32(i)] = block
	}
	return nil
}

// handshakeKey reads the key that opens hellos from the service's file.
func handshakeKey(path string) (hpke.PrivateKey, error) {
	keys, err := keyfile.Load(path)
	if err != nil {
		return nil, err
	}
	return hpke.NewDHKEMPrivateKey(keys.Handshakes()[0])
}

// guessGateways learns to tell, from a block's bytes, whether its gateway's number is even.
func (s *search) guessGateways(read []transcript) (float64, error) {
	// The first hop is in the clear. In a layer of two it alternates, as the gateways do.
	const firstHopSize = 4
	var samples []sample
	for _, c := range read {
		for number, block := range c.blocks {
			route := s.routes[issue{c.id, number}]
			if sphinx.NodeID(route[0]) != block.FirstHop().Node { // the truth would be of another block
				return 0, errFormat
			}
			gateway := route[gatewayTier]
			if s.careless {
				block[sphinx.BlockSize/2] = byte(gateway)
			}
			samples = append(samples, sample{block[firstHopSize:], gateway%2 == 0})
		}
	}
	// A source keeps to two gateways, so in the order of their sources the half that it learns from may lack one.
	rand.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	return learnAndGuess(samples), nil
}

// pairUp returns the share of conversations that have more strings in common with the same source's
// other one than with any else. Strings that three or more have are the protocol's own.
func pairUp(read []transcript) (right float64) {
	const length = 16
	holders := map[[length]byte][]int{}
	for i, c := range read {
		for text := c.plain; len(text) >= length; text = text[1:] {
			if h := holders[[length]byte(text)]; !slices.Contains(h, i) {
				holders[[length]byte(text)] = append(h, i)
			}
		}
	}
	shared := make([][]float64, len(read))
	for i := range shared {
		for range read {
			shared[i] = append(shared[i], rand.Float64()) // to break ties
		}
		shared[i][i] = 0
	}
	for _, h := range holders {
		if len(h) == 2 {
			shared[h[0]][h[1]]++
			shared[h[1]][h[0]]++
		}
	}
	for i := range shared {
		right += float64(count(shared[i][i^1] == slices.Max(shared[i])))
	}
	return right / float64(len(read))
}
