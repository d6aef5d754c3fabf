// Package deployfiles holds the files of this folder that `wick network init` puts on machines.
package deployfiles

import "embed"

// Files are the systemd units and the two scripts.
//
//go:embed *.service *.timer *.sh
var Files embed.FS
