// Package upgrade has only tests. They hold each release to docs/upgrades.md with real programs: on what earlier
// commits stored, and beside rehearsals of the next release.
//
//	builds_test.go   makes the builds
//	service_test.go  runs a newsroom of two cells, and part of its network, from them
//	load_test.go     keeps sources and editors talking, and checks every message
//	visitor_test.go  a source who uses the real program
//	upgrade_test.go  an upgrade node by node, and one to the next level
//	convert_test.go  runs the converter, and kills it
//	pause_test.go    how long that takes, on a large spool
//	stored_test.go   spools and backups that earlier commits wrote; sources_test.go has their sources and editors go on
//	formats_test.go  every format is in the document's table, and has golden samples
package upgrade
