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

**Not done.** Nothing is signed: the project has no key, nor anyone named to hold one. Builds have been compared on one machine only.
