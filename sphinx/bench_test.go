package sphinx

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// reportEach adds the time for each of the n items in one iteration, also in
// yardsticks: exchanges of crypto/ecdh, timed now on the same core.
func reportEach(b *testing.B, n int) {
	each := b.Elapsed().Seconds() / float64(b.N*n)
	key := must(ecdh.X25519().NewPrivateKey(make([]byte, KeySize)))
	const rounds = 1000
	start := time.Now()
	for range rounds {
		must(key.ECDH(key.PublicKey()))
	}
	b.ReportMetric(each*1e6, "µs/each")
	b.ReportMetric(each/time.Since(start).Seconds()*rounds, "yardsticks/each")
}

// randomPaths draws from 150 keys, so that their tables do not fit in the cache.
func randomPaths() func() Path {
	keys := make([]*PublicKey, 150)
	for i := range keys {
		keys[i] = GenerateKey().Public()
	}
	return func() (path Path) {
		for i := range path {
			path[i].Key = keys[rand.IntN(len(keys))]
		}
		return path
	}
}

func BenchmarkNewBlocks(b *testing.B) {
	path := randomPaths()
	for _, n := range []int{1, 4, 16} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			specs := make([]BlockSpec, n)
			for b.Loop() {
				for i := range specs {
					specs[i] = BlockSpec{Path: path(), Seed: *randomSeed()}
				}
				must(NewBlocks(specs))
			}
			reportEach(b, n)
		})
	}
}

func BenchmarkEnvelopes(b *testing.B) {
	path := randomPaths()
	for _, n := range []int{1, 4} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			paths := make([]Path, n)
			for b.Loop() {
				for i := range paths {
					paths[i] = path()
				}
				for _, e := range must(NewEnvelopes(paths)) {
					must(e.Seal(nil))
				}
			}
			reportEach(b, n)
		})
	}
}

// BenchmarkUnwrapAll is a relay at which n packets arrive, and n leave, each time.
func BenchmarkUnwrapAll(b *testing.B) {
	path, keys := testPath()
	p := must(NewPacket(path, nil))
	for _, n := range []int{1, 2, 4, 32} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			jobs := make([]Job, n)
			held := make([]Job, n)
			for i := range n {
				jobs[i] = Job{Key: keys[0], Packet: new(Packet)}
				held[i] = Job{Key: keys[0], Packet: new(Packet)}
			}
			leaving := make([]Leaving, n)
			for b.Loop() {
				for i := range n {
					*jobs[i].Packet = *p
					leaving[i] = Leaving{held[i].Packet, &held[i].Blinding}
				}
				UnwrapAll(jobs, leaving)
				jobs, held = held, jobs
			}
			reportEach(b, n)
		})
	}
}

// BenchmarkLastHop is a gateway at which two replies arrive each time.
func BenchmarkLastHop(b *testing.B) {
	path, keys := testPath()
	block := must(NewBlock(path, new(Seed), Mailbox{}, Label{}))
	p := must(block.Reply(nil))
	for _, key := range keys[:relays] {
		must(Unwrap(key, p))
	}
	jobs := []Job{{Key: keys[relays], Packet: p}, {Key: keys[relays], Packet: p}}
	for b.Loop() {
		UnwrapAll(jobs, nil)
	}
	reportEach(b, len(jobs))
}

func BenchmarkReply(b *testing.B) {
	path, _ := testPath()
	block := must(NewBlock(path, new(Seed), Mailbox{}, Label{}))
	for b.Loop() {
		must(block.Reply(nil))
	}
	reportEach(b, 1)
}

func BenchmarkOpen(b *testing.B) {
	path, keys := testPath()
	block := must(NewBlock(path, new(Seed), Mailbox{}, Label{}))
	payload := travel(b, path, keys, must(block.Reply(nil))).Payload
	for b.Loop() {
		must(Open(new(Seed), payload))
	}
	reportEach(b, 1)
}
