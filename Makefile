CLUSTER ?= local
VOLUME ?= demo
WEIR := target/release/weir --cluster $(CLUSTER)

.PHONY: run stop test build

# Starts eight unequal nodes on this machine, with a volume. Whatever is there already is kept.
run: build
	@$(WEIR) up --detach --spec examples/eight-nodes.toml
	@$(WEIR) volume show $(VOLUME) >/dev/null 2>&1 || $(WEIR) volume create $(VOLUME) --size 16GiB >/dev/null
	@uri=$$($(WEIR) volume show $(VOLUME) | grep -o -m 1 'nbd://.*') && printf '%s\n' \
	  "" \
	  "The volume is at $$uri" \
	  "" \
	  "  qemu-img info $$uri" \
	  "  qemu-img convert -n -O raw YOUR-IMAGE.qcow2 $$uri" \
	  "  qemu-system-x86_64 -accel kvm -accel tcg -m 2G \\" \
	  "    -drive file=$$uri,format=raw,if=virtio,discard=unmap,werror=enospc" \
	  "" \
	  "  $(WEIR) status" \
	  "  make stop"

# Keeps the data. To start afresh, remove $(CLUSTER)/ afterwards.
stop:
	@[ ! -e $(CLUSTER)/cluster.json ] || $(WEIR) down

test:
	scripts/install-tools
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo test --workspace --locked --no-fail-fast

build:
	@scripts/install-tools build
	cargo build --release --locked
