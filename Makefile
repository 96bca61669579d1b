CLUSTER ?= local
VOLUME ?= demo
FUZZ_SECONDS ?= 60
FUZZ_TARGETS ?= $(basename $(notdir $(wildcard fuzz/targets/*.rs)))
# Where the fuzzers' build, their inputs and their crashes go.
FUZZ_DIR ?= fuzz
# `make test` always runs the same property cases and seeds, so that it cannot fail by luck. `make test DRAW=new` draws
# others, and prints the number that repeats them.
DRAW ?= 0
DRAWN := $(if $(filter new,$(DRAW)),$(strip $(shell od -An -N4 -tu4 /dev/urandom)),$(DRAW))
export PROPTEST_RNG_SEED ?= $(if $(filter 0,$(DRAWN)),1,$(DRAWN))
export WEIR_FIRST_SEED ?= $(DRAWN)
WEIR := target/release/weir --cluster $(CLUSTER)
PYTHON_TOOLS := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/weir/python-tools/bin

.PHONY: run hints stop test test-rust lint test-python quick samples fuzz build deb

# Starts eight unequal nodes on this machine, with a volume. Whatever is there already is kept.
run: build
	@$(WEIR) up --detach --spec examples/eight-nodes.toml
	@$(WEIR) volume show $(VOLUME) >/dev/null 2>&1 || $(WEIR) volume create $(VOLUME) --size 16GiB >/dev/null
	@$(MAKE) --no-print-directory hints

# With these options a gateway's restart is a pause for the guest, and an outage or a full cluster stops the VM until it
# is told to continue. A test runs a guest with this very line.
hints:
	@uri=$$($(WEIR) volume show $(VOLUME) | grep -o -m 1 'nbd://.*') && printf '%s\n' \
	  "" \
	  "The volume is at $$uri" \
	  "" \
	  "  qemu-img info -f raw $$uri" \
	  "  qemu-img convert -n -f qcow2 -O raw YOUR-IMAGE.qcow2 $$uri" \
	  "  qemu-system-x86_64 -accel kvm -accel tcg -m 2G \\" \
	  "    -drive file=$$uri,format=raw,if=virtio,discard=unmap,detect-zeroes=unmap,file.reconnect-delay=120,werror=stop,rerror=stop" \
	  "" \
	  "  $(WEIR) status" \
	  "  make stop"

# Keeps the data. To start afresh, remove $(CLUSTER)/ afterwards.
stop:
	@[ ! -e $(CLUSTER)/cluster.json ] || $(WEIR) down

test:
	scripts/install-tools
	$(MAKE) --no-print-directory --jobs --keep-going test-rust lint test-python

test-rust:
	cargo nextest run --workspace --locked --cargo-profile suite; outcome=$$?; \
	  echo "Property cases from $(PROPTEST_RNG_SEED), seeds from $(WEIR_FIRST_SEED). To repeat: make test DRAW=$(DRAWN)"; exit $$outcome
	cargo test --quiet --workspace --locked --profile suite --doc

# It has a folder of its own, so that it runs beside the tests' build.
lint: fuzz/Cargo.lock
	cargo fmt --all --check
	cargo clippy --quiet --workspace --all-targets --locked --target-dir target/lint -- -D warnings
	cd fuzz && cargo fmt --check && cargo clippy --quiet --target-dir ../target/lint -- -D warnings

# Ruff finds the Python in the tree. The audit's trials need root and hours, so only its checker is tested here.
test-python:
	$(PYTHON_TOOLS)/ruff format --check
	$(PYTHON_TOOLS)/ruff check
	$(PYTHON_TOOLS)/mypy $$($(PYTHON_TOOLS)/ruff check --show-files)
	$(PYTHON_TOOLS)/python audit/audit selftest
	scripts/index-journal --check
	scripts/check-links .

# Leaves out the tests with real processes, the models, the random seeds and the scenarios.
quick:
	cargo nextest run --workspace --locked --profile quick

# Writes the samples of this version's messages and formats. See docs/design/changing-formats.md first.
samples:
	WEIR_WRITE_SAMPLES=1 cargo test --quiet --workspace --lib -- formats_match_their_samples the_reference_page_lists

# These have the stable compiler report coverage to libFuzzer. Naming the target keeps them from build scripts.
FUZZ_FLAGS := -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 \
  -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
  -Cllvm-args=-sanitizer-coverage-trace-compares --cfg fuzzing -Cdebug-assertions -Coverflow-checks
FUZZ_PLATFORM = $(shell rustc -vV | sed -n 's/^host: //p')

# Runs each target in turn.
# The roles are large and slow. The entropic schedule stalls on their many features, and inputs would grow too late.
fuzz: fuzz/Cargo.lock
	RUSTFLAGS="$(FUZZ_FLAGS)" cargo build --release --manifest-path fuzz/Cargo.toml \
	  --target $(FUZZ_PLATFORM) --target-dir $(FUZZ_DIR)/target $(addprefix --bin ,$(FUZZ_TARGETS))
	for target in $(FUZZ_TARGETS); do \
	  mkdir -p $(FUZZ_DIR)/corpus/$$target $(FUZZ_DIR)/artifacts/$$target && \
	  $(FUZZ_DIR)/target/$(FUZZ_PLATFORM)/release/$$target -artifact_prefix=$(FUZZ_DIR)/artifacts/$$target/ \
	    -max_total_time=$(FUZZ_SECONDS) -timeout=10 -use_value_profile=1 -entropic=0 -len_control=0 \
	    $(FUZZ_DIR)/corpus/$$target || exit; \
	done

# So that what is fuzzed is what is built.
fuzz/Cargo.lock: Cargo.lock
	cp $< $@

# Leaves a Debian package in target/deb.
deb: build
	@scripts/install-tools package
	lintian --fail-on error,warning $$(scripts/build-deb target/release/weir target/deb)
	@ls target/deb/weir_*.deb

build:
	@scripts/install-tools build
	cargo build --release --locked -p weir
