// Package conversation is the newsroom's records of one conversation, and the rules by which they change. It has
// no clock, goroutine or I/O: a [Step] is given a transaction and the time, and hands back its [Effects].
//
// It promises that an entry is filed once and in order, under an ID that never changes; that a source is welcomed
// only in a step that files what it has sent; that whatever a source sends costs a bounded amount, or fails its
// session; and that an entry which is lost shows as lost, and costs only itself.
//
//	model.go    every record
//	codec.go    their stored form
//	visit.go    a session that has no conversation yet
//	step.go     the frame of every change
//	life.go     beginning, returning and choosing; delete.go, deleting and setting aside
//	receive.go  filing a source's messages; upload.go and document.go, its documents; reply.go and attachment.go, the editors'
//	send.go     writing replies, and a returning source's history
//	log.go      the entries, in pages; fold.go moves old ones out, and blur.go takes their time of day
//	sealed.go   introductions, teams and audiences; wraps.go erases the source's way in, and stored.go encrypts what was plain
//	editors.go  who may see it and who has read it; change.go, how they file it
//	chore.go    what the archive still has to do
//	restore.go  telling both ends of a restore; withhold.go, the safe side of a stale one
package conversation
