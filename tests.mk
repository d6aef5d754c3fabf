# What `make test` runs, and where. It has four lanes, each of which is a target too.
#
#   test-virtual  the tests in virtual time, the simulations and the linters: a busy machine only slows these
#   test-real     the tests in real time, with those that need real sockets, disks, programs or browsers
#   test-attacks  the attacks, which must reach their full rate
#   test-lab      the lab's own runs, whose sources yield to every other process
#
# In real time a starved node counts as dead. So a large machine gives the last three lanes cores of their own,
# and the first whatever time those leave. A small machine takes the lanes in turn.

.PHONY: test test-compile test-virtual test-real test-attacks test-lab test-cells test-simulations test-pure test-programs test-beside-cells test-others test-browser test-attacks-alone

CPUS  := $(shell taskset -cp $$$$ 2>/dev/null | sed 's/.*: //' | tr , '\n' | while IFS=- read -r a b; do seq $$a $${b:-$$a}; done)
CORES := $(words $(CPUS))

ifneq ($(word 16,$(CPUS)),)
LANES := 4
# $(call on,FROM,TO) runs a command on those sixteenths of the cores.
on = taskset -c $(shell echo $(wordlist $(shell echo $$(($(CORES) * $(1) / 16 + 1))),$(shell echo $$(($(CORES) * $(2) / 16))),$(CPUS)) | tr ' ' ,)
# How many of a lane's parts run at once.
PARTS := 4
# These run a command on spare time. Work that has few threads comes first, or it would end last.
FIRST := nice -n 19
LAST  := chrt --idle 0
# In virtual time a sync shows nothing, and thousands of them would slow the disk for the other lanes.
IN_MEMORY := $(shell df -Pk /dev/shm | awk '$$4 + 0 > 32 * 2^20 { print "TMPDIR=/dev/shm" }')
else
LANES := 1
PARTS := 1
endif

# Watching these packages for races is dear, and shows nothing more: whatever they read of their
# caller's, watched code reads too. That is not so of ML-KEM, which alone reads a hello's ciphertext.
# SHA-256 reads all but the last few bytes in assembly, which is never watched.
ARITHMETIC := golang.org/x/crypto/argon2 crypto/internal/fips140/edwards25519/field filippo.io/edwards25519/field crypto/internal/fips140/sha256
RACEFLAGS  := -race $(foreach p,$(ARITHMETIC),-gcflags='$(p)=-dwarf=false -race=false')

# lint runs all of vet, once. Go's own limit of ten minutes is too short for two cores.
GOTEST := $(GO) test -count 1 -vet=off -timeout 3h
RACE    = CGO_ENABLED=1 $(GOTEST) $(RACEFLAGS) -exec 'env CGO_ENABLED=0 $(TEST_ENV)'

# Every test runs under the race detector but these. Simulations share nothing between goroutines, and are many times slower there.
# The storm in ./record has one thread, and would alone take as long there as all the rest.
PURE         := ./record ./internal/protocol/session ./lanternpost/internal/device ./model
PURE_ATTACKS := TestShortForms/(outage|hoard|watcher|layers|phase|lossy|readers)|TestAServiceAndALastLayerRelay|TestTheServiceStillReads
# These attacks measure a network under load, which the detector would slow until its nodes shed packets.
LOADED_ATTACKS := TestShortForms/(alone|steady|half-hour|crowding|swamp|herd)
# These build the programs and run them, so the detector would watch only the test itself.
PROGRAMS := TestATheft|TestALeak|TestASealedNewsroom|TestTheGuide|TestTheGuideFromThePackage|TestTheGuideForThreePartners|TestUpgrade.*|TestWhatEarlierCommitsStoredOpens|TestARetiredSourceIsToldPlainly|TestAnotherModuleFollowsTheReadme|TestItBindsAndBuildsForPhones

# A test is in virtual time if its own body says so. The packages with the most of those come first.
TEST_FILES       = grep -rlE --include='*_test.go' 'virtual\.(Test|Run)\(' .
VIRTUAL          = ^($$($(TEST_FILES) | xargs awk '/^func /{ split($$2, name, "(") } /virtual\.(Test|Run)\(/ && name[1] ~ /^Test/ { print name[1] }' | sort -u | paste -sd '|'))$$
VIRTUAL_PACKAGES = $(shell $(TEST_FILES) | xargs dirname | sort | uniq -c | sort -rn | awk '{ print $$2 }')
# These have few, but long ones, which would else run alone at the end.
LONG             = ./cmd/wick ./internal/service/store/archiver
OTHER_PACKAGES   = $(filter-out $(PURE) ./internal/lab ./internal/lab/attack,$(patsubst example.org/wick%,.%,$(shell $(GO) list ./...)))

# No test needs a debugger's tables, which take an eighth of the compiler's time.
test: GOFLAGS += -gcflags=all=-dwarf=false
test: tools
	@echo "Go fetches the modules in go.mod, and $(STATICCHECK), into its own cache."
	@[ "$$(id -u)" = 0 ] || echo "SKIPPED for want of root: the check, the guide, and the tests of full and bad disks."
	@git cat-file -e 34c37f7a 2>/dev/null || echo "SKIPPED for want of git's history: the tests that build earlier releases."
	$(MAKE) -j$(PARTS) build test-compile $(BROWSERTEST)/node_modules
	$(MAKE) -k -j$(LANES) test-virtual test-real test-attacks test-lab BUILD=

# What every lane needs is compiled once, on all the cores.
test-compile:
	CGO_ENABLED=1 $(GO) build $(RACEFLAGS) ./...

# $(call lane,FROM,TO,COMMAND) says how long it took. Its own make has its own count of jobs.
lane = @began=$$(date +%s); $(call on,$(1),$(2)) $(3); status=$$?; echo "$@ took $$(($$(date +%s) - began)) s"; exit $$status
parts = env MAKEFLAGS= $(MAKE) --no-print-directory -k -j$(PARTS) BUILD=$(BUILD) PARTS=$(PARTS)

test-virtual:
	$(call lane,0,16,$(FIRST) $(parts) test-cells test-simulations test-pure lint same-wasm)

test-real:
	$(call lane,0,12,$(parts) test-browser test-programs test-beside-cells test-others)

test-attacks:
	$(call lane,12,14,$(parts) test-attacks-alone)

test-lab:
	$(call lane,14,16,env $(RACE) ./internal/lab)

test-cells: TEST_ENV = $(IN_MEMORY)
test-cells:
	$(LAST) env $(RACE) -p $(if $(filter 1,$(PARTS)),1,6) -parallel $(if $(filter 1,$(PARTS)),$(CORES),16) -run "$(VIRTUAL)" $(LONG) $(filter-out $(PURE) $(LONG),$(VIRTUAL_PACKAGES))

test-pure:
	$(GO) vet -tags purego ./sphinx ./internal/base/x25519
	$(GOTEST) -tags purego ./sphinx ./internal/base/x25519
	$(GOTEST) ./internal/network/link -run ReusesItsBuffer
	$(GOTEST) ./internal/lab/attack -run '$(PURE_ATTACKS)'

test-simulations:
	$(GOTEST) $(PURE)

# Few tests in real time run at once.
FEW = -p $(if $(filter 1,$(PARTS)),1,3) -parallel $(if $(filter 1,$(PARTS)),2,4)

test-browser: $(BUILD) $(BROWSERTEST)/node_modules
	GOOS=js GOARCH=wasm $(GO) test -exec "env -i 'PATH=$$PATH' $$($(GO) env GOROOT)/lib/wasm/go_js_wasm_exec" ./lanternpost/internal/argon2
	cd $(BROWSERTEST) && node --test --test-concurrency=$(PARTS)

test-programs:
	$(GOTEST) $(FEW) -run '^($(PROGRAMS))$$' $$(grep -rlE --include='*_test.go' '^func ($(PROGRAMS))\(' . | xargs dirname | sort -u)

test-beside-cells:
	$(RACE) $(FEW) -skip "^($(PROGRAMS))$$|$(VIRTUAL)" $(filter $(VIRTUAL_PACKAGES),$(OTHER_PACKAGES))

test-others:
	$(RACE) $(FEW) -skip '^($(PROGRAMS))$$' $(filter-out $(VIRTUAL_PACKAGES),$(OTHER_PACKAGES))

test-attacks-alone:
	$(GOTEST) ./internal/lab/attack -run '$(LOADED_ATTACKS)'
	$(RACE) ./internal/lab/attack -skip '$(LOADED_ATTACKS)|$(PURE_ATTACKS)'
