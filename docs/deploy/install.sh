#!/bin/sh
# Sends each machine its programs and its folder in machines/, over ssh as root, and runs setup.sh there.
# It does one machine at a time, stops at the first that fails, and can always be run again.
#
#   sh install.sh            every machine
#   sh install.sh HOST...    only these
set -eu
cd "$(dirname "$0")"

fail() {
	echo "install.sh: $*" >&2
	exit 1
}

[ $# -gt 0 ] || set -- $(cat machines/order)
for host in "$@"; do
	[ -d "machines/$host" ] || fail "there is no folder for $host; add it to hosts.toml, and run \`wick network init\`"
	processor=$(ssh -n "root@$host" uname -m) || fail "cannot run commands on $host; see that \`ssh root@$host\` works"
	case $processor in
	x86_64) dist=$PWD/dist/linux-amd64 ;;
	aarch64) dist=$PWD/dist/linux-arm64 ;;
	*) fail "there are no programs for the $processor of $host; use a machine with x86_64 or aarch64" ;;
	esac
	[ -d "$dist" ] || fail "there is no $dist; run \`make dist\` in the checkout, and copy its dist folder here"

	role=$(cat "machines/$host/role")
	programs=wick-node
	[ "$role" != desk ] || programs="wick lanternpost-desk"

	# Only the first desks lay out an empty spool, and only once. Any other must be filled by its peers.
	founder=no
	[ ! -e "founders/$host" ] || founder=yes

	tar -c -f - -C "$PWD/machines/$host" . | ssh "root@$host" \
		'umask 077 && rm -rf /etc/wick.new && mkdir /etc/wick.new && tar -x -o -f - -C /etc/wick.new'
	tar -c -f - -C "$dist" $programs | ssh "root@$host" \
		"tar -x -o -f - -C /etc/wick.new && sh /etc/wick.new/setup.sh $host $founder" ||
		fail "$host is not set up; put right what it says above, and run this again"
	if [ $founder = yes ]; then
		touch founded
		rm "founders/$host"
	fi
done
