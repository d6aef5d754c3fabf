// Package lanternpost is the source's end of a newsroom's tip line, built on
// Wick's public API alone. Package newsroom is the other end.
//
// A source has one [Conversation]: messages both ways, and documents to the
// newsroom. It promises that
//
//   - what Send or Upload has accepted is on the source's disk, encrypted under
//     the codename, and reaches the newsroom once, whichever end crashes, or is
//     shown as missing;
//   - nothing that was once shown as saved goes again unless the person asks;
//   - each side's messages arrive in the order in which they were accepted;
//   - "saved" means on the other end's disk, and a document's receipt means that
//     all of it is safe there and has the hash that it had here;
//   - the codename alone brings the conversation back, and nothing that is sent
//     links one codename's conversation to another's.
//
// The rules are in package device, which this one joins to a session and a disk.
// A quiet conversation has no goroutine of its own. All its state is in the
// folder's records, which outlast its sessions, and one handler moves it on inside Wick's own disk writes,
// so a reply costs one fsync, and recovering from a crash needs no code.
package lanternpost
