package replica

// etcd applies nothing, and answers no read, while bbolt commits, and a commit waits for two syncs. The log has
// every write already, so nothing need wait for those. Here a commit only writes its pages. Its head, the page that
// makes it the file's latest, stays in memory until a checkpoint has synced those pages, in the background.
//
// So the file is at every moment a sound database, though a moment old, from which etcd goes on by its log.
// That takes two rules, which TestAPowerCutLeavesASoundDatabase checks:
//
//   - No page that the file's head leads to is written again. A reader is kept open on every commit since.
//   - A head is never written over the one before it, since the write may be torn.

import (
	"bytes"
	"io"
	"os"
	"slices"
	"sync"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.uber.org/zap"
)

// A syncedFile is the database's file.
type syncedFile interface {
	io.WriterAt
	Sync() error
}

type dataFile struct{ *os.File }

func (f dataFile) Sync() error { return fileutil.Fdatasync(f.File) }

// A checkpointer takes over the writes of one database, for as long as that is open. It runs only while there is work.
type checkpointer struct {
	owner    backend.Backend
	db       *bbolt.DB
	pageSize int64
	file     syncedFile
	fail     func(error) // ends the process

	before *bbolt.Tx // reads what the commit under way began from; the database's writer has it

	mu       sync.Mutex
	unsynced []unsyncedCommit // the oldest first
}

type unsyncedCommit struct {
	head   []byte
	offset int64
	before *bbolt.Tx
	synced chan struct{}
}

// checkpointInBackground takes over etcd's database, unless it has. etcd has a new one whenever the leader has sent it the spool.
func (s *Replica) checkpointInBackground(b backend.Backend, log *zap.Logger) {
	if c := s.checkpoints.Load(); c != nil && c.owner == b {
		return
	}
	writer := b.BatchTx()
	writer.LockOutsideApply()
	defer writer.Unlock()
	if tx := openTx(writer); tx != nil && tx.DB() != nil {
		fail := func(err error) { log.Fatal("failed to commit tx", zap.Error(err)) } // as etcd does
		c := newCheckpointer(tx.DB(), dataFile{freeListOf(tx).file}, fail)
		c.owner = b
		s.checkpoints.Store(c)
	}
}

// awaitCheckpoint returns once the database's file has all that etcd has committed to it.
func (s *Replica) awaitCheckpoint() { s.checkpoints.Load().await() }

// newCheckpointer needs the database's writer to be held.
func newCheckpointer(db *bbolt.DB, file syncedFile, fail func(error)) *checkpointer {
	c := &checkpointer{db: db, pageSize: int64(db.Info().PageSize), file: file, fail: fail}
	db.NoSync = true
	db.NoGrowSync = true
	*pageWriter(db) = c.writePage
	return c
}

// writePage is given a commit's pages, and last its head.
func (c *checkpointer) writePage(page []byte, offset int64) (n int, err error) {
	if offset < 2*c.pageSize {
		return len(page), c.writeHead(bytes.Clone(page), offset)
	}
	if c.before == nil {
		c.before, err = c.db.Begin(false)
		if err != nil {
			return 0, err
		}
	}
	n, err = c.file.WriteAt(page, offset)
	if err != nil {
		c.before.Rollback() // with the commit
		c.before = nil
	}
	return n, err
}

func (c *checkpointer) writeHead(head []byte, offset int64) error {
	setHead(c.db, offset/c.pageSize, head)
	if c.before == nil { // an empty commit, as when etcd stops, has no reader to keep the file open
		c.await()
		return c.checkpoint(unsyncedCommit{head: head, offset: offset})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsynced = append(c.unsynced, unsyncedCommit{head, offset, c.before, make(chan struct{})})
	c.before = nil
	if len(c.unsynced) == 1 {
		go c.run()
	}
	return nil
}

// run makes checkpoints until no commit is left.
func (c *checkpointer) run() {
	for more := true; more; {
		// Commits take the file's two places for a head in turn. So after an odd number, the head goes in the other.
		c.mu.Lock()
		odd := len(c.unsynced) - 1 + len(c.unsynced)%2
		taken := slices.Clone(c.unsynced[:odd])
		c.mu.Unlock()
		if err := c.checkpoint(taken[len(taken)-1]); err != nil {
			c.fail(err)
			return
		}
		c.mu.Lock()
		c.unsynced = slices.Delete(c.unsynced, 0, len(taken))
		more = len(c.unsynced) > 0
		c.mu.Unlock()
		for _, commit := range taken {
			close(commit.synced)
			go commit.before.Rollback() // which waits, if the database is closing, until every reader has begun to leave
		}
	}
}

func (c *checkpointer) checkpoint(commit unsyncedCommit) error {
	if err := c.file.Sync(); err != nil {
		return err
	}
	if _, err := c.file.WriteAt(commit.head, commit.offset); err != nil {
		return err
	}
	return c.file.Sync()
}

// await returns once the disk has every commit that was made before the call.
func (c *checkpointer) await() {
	c.mu.Lock()
	unsynced := slices.Clone(c.unsynced)
	c.mu.Unlock()
	for _, commit := range unsynced {
		<-commit.synced
	}
}
