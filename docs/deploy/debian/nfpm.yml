# The Debian package, for `make dist`. Paths start from the top of the checkout.
name: wick
arch: ${PROCESSOR}
version: ${VERSION}
version_schema: none
section: net
priority: optional
maintainer: The Wick Authors
license: MIT
description: |
  Anonymous two-way sessions over a mix network, and a tip line
  It has the servers of the mix network, the newsroom's desk, the operators'
  tools, and their systemd units. It starts nothing by itself.
depends: [ca-certificates, passwd]
umask: 0o022

contents:
  # lanternpost-page looks for the browsers' program beside itself.
  - {src: "${FOLDER}", dst: /usr/lib/wick, type: tree, expand: true, file_info: {mode: 0755}}
  - {src: ../lib/wick/wick, dst: /usr/bin/wick, type: symlink}
  - {src: ../lib/wick/wick-connect, dst: /usr/bin/wick-connect, type: symlink}
  - {src: ../lib/wick/wick-convert, dst: /usr/bin/wick-convert, type: symlink}
  - {src: ../lib/wick/wick-node, dst: /usr/bin/wick-node, type: symlink}
  - {src: ../lib/wick/lanternpost, dst: /usr/bin/lanternpost, type: symlink}
  - {src: ../lib/wick/lanternpost-desk, dst: /usr/bin/lanternpost-desk, type: symlink}
  - {src: ../lib/wick/lanternpost-editor, dst: /usr/bin/lanternpost-editor, type: symlink}
  - {src: ../lib/wick/lanternpost-page, dst: /usr/bin/lanternpost-page, type: symlink}
  - {src: "docs/deploy/*.{service,timer}", dst: /lib/systemd/system/, file_info: {mode: 0644}}
  - {src: "docs/deploy/{hosts.toml,prometheus.yml,alerts.yml,dashboard.json}", dst: /usr/share/wick/, file_info: {mode: 0644}}
  - {src: "docs/*.md", dst: /usr/share/doc/wick/, file_info: {mode: 0644}}
  - {src: LICENSE, dst: /usr/share/doc/wick/copyright, file_info: {mode: 0644}}

scripts:
  postinstall: docs/deploy/debian/postinst
  preremove: docs/deploy/debian/prerm
