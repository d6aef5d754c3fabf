# make build   every program, in bin/
# make demo    a whole tip line on this machine, until Ctrl-C
# make test    every check and test; on Debian it first installs what they need
# make check   the promises, tested from the outside under 20 seeds of faults; needs root
# make plants  shows that the check catches a bug planted for each promise
# make dist    static builds, in dist/

GO          ?= go
STATICCHECK := honnef.co/go/tools/cmd/staticcheck@v0.8.2
BROWSERTEST := lanternpost/browsertest

# The race detector needs gcc, the model of the supply spin, and the pages a browser.
TOOLS := gcc spin chromium node npm curl

# Every step builds alike, so that etcd is compiled only twice: with the race detector and without.
export CGO_ENABLED := 0
export GOFLAGS     := $(sort $(shell $(GO) env GOFLAGS) -trimpath)

# Many tests run a whole network in real time, where a node that is starved counts as dead.
GOTEST := $(GO) test -p $(shell n=$$(nproc 2>/dev/null || echo 2); echo $$((n < 4 ? n : 4)))
RACE   := CGO_ENABLED=1 $(GOTEST) -race
HEAVY  := TestShortForms/(alone|outage|hoard|watcher|layers|flood|siege)

SERVERS := linux/amd64 linux/arm64
SOURCES := darwin/amd64 darwin/arm64 windows/amd64

.PHONY: check plants build demo test lint test-go test-browser tools dist clean

build:
	$(GO) build -o bin/ ./cmd/...

demo: build
	$(GO) build -o bin/ ./internal/demo
	@bin/demo

# One after another, even under -j: some tests run a whole network in real time.
test: tools
	$(MAKE) lint
	$(MAKE) test-go
	$(MAKE) test-browser

lint:
	@untidy=$$(gofmt -l .); [ -z "$$untidy" ] || { echo "Run gofmt -w on:" $$untidy; exit 1; }
	$(GO) vet ./...
	$(GO) run $(STATICCHECK) ./...

# The simulations share nothing between goroutines, and are many times slower under the race
# detector, as are the attacks that measure a machine's worth of work. So all of them run in
# full without it, and then a few seeds, and the other attacks, run with it.
test-go:
	$(GOTEST) -tags purego ./sphinx ./internal/x25519
	$(GOTEST) ./internal/session
	$(GOTEST) ./internal/lab/attack
	$(RACE) ./internal/session -seeds 16
	$(RACE) -skip '$(HEAVY)' $$($(GO) list ./... | grep -v '/internal/session$$')

test-browser: build $(BROWSERTEST)/node_modules
	cd $(BROWSERTEST) && node --test

$(BROWSERTEST)/node_modules: $(BROWSERTEST)/package-lock.json
	cd $(BROWSERTEST) && npm ci --no-audit --no-fund
	@touch $@

check:
	$(GO) run ./check run

plants:
	$(GO) run ./check plants

tools:
	@missing=$$(for tool in $(TOOLS); do command -v $$tool >/dev/null || echo $$tool; done | sed 's/^node$$/nodejs/'); \
	[ -n "$$missing" ] || exit 0; \
	command -v apt-get >/dev/null || { echo "The tests need these; install them and try again:" $$missing; exit 1; }; \
	root=$$([ "$$(id -u)" = 0 ] || echo sudo); \
	echo "Installing" $$missing; \
	$$root apt-get update -qq && \
	$$root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $$missing libc6-dev

# $(call cross,PLATFORMS,PACKAGES)
cross = for p in $(1); do \
	GOOS=$${p%/*} GOARCH=$${p\#*/} $(GO) build -ldflags=-s -o dist/$${p%/*}-$${p\#*/}/ $(2) || exit; done

dist:
	rm -rf dist
	$(call cross,$(SERVERS),./cmd/...)
	$(call cross,$(SOURCES),./cmd/lanternpost)
	cd dist && sha256sum */* >SHA256SUMS

clean:
	rm -rf bin dist $(BROWSERTEST)/node_modules
