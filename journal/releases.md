# Files that can be checked

**The problem.** `make dist` wrote `linux-amd64/lanternpost` and a list of checksums with those paths. Whoever downloads a program has no such folder, so
`sha256sum -c` found nothing to check, and four systems' programs had one name. The bytes also held the state of the checkout, so a build from an archive of the
source differed from one in a clone.

**What was done.** The files for downloading lie in `dist/` itself, each with its system in its name, and the list names no folder. Each kind of server also has a folder of links
to them under their plain names, which is what the deployment guide copies. An archive for each system was the other way. It would give a source one more step,
and us the times and owners inside an archive to pin down.

The build leaves out paths, the checkout's state and the build's ID. It sets Go's release and the processor's level itself. `make same-dist` builds again in another
folder, with no `.git`, and compares. It compiles for five systems, so it is a step of a release and not of `make test`, which does the same for the browser's program alone.

**The release's name** is the changelog's first heading. A tag would be the usual way, but an archive has no tags, and so would give other bytes. The price is that
`make dist` between releases says only "unreleased"; `make dist RELEASE=NAME` names such a build.

**Not done.** The project has no signing key, nor anyone named to hold one. Builds have been compared on one machine only.

## The commit, a signature and a package

`--version` now adds the commit to that name. Git writes it into an archive (`export-subst`), so an archive and a clone still give the same bytes.

The sums are signed with `ssh-keygen`, which Linux, macOS and Windows all ship. GPG and minisign would each be one more program for a source to install.

The Debian package is built by nfpm, through `go run`. `dpkg-deb` would tie `make dist` to Debian, and the bytes to its compressor's version.
The units name their programs without a folder, and systemd looks in `/usr/local/bin` and then `/usr/bin`, so both ways of installing share them.
The operator's folder decides which way is used. Had each machine decided, by whether it has the package, a new `dist` would have upgraded nothing there in silence.

Its test installs it with the real `dpkg`, but systemd is a stand-in: the timer has only passed `systemd-analyze verify`, and its command has been run.
