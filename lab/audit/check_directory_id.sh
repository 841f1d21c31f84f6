#!/bin/bash
# Checks on real file systems when a daemon keeps its directory id and when it takes a new one.
# Needs root, loop devices, e2fsprogs, xfsprogs, btrfs-progs and rsync; coflow and coflowd are in PATH.
# Usage: check_directory_id.sh [ext4|ext4-small-inodes|xfs|btrfs|tmpfs|overlay|overlay-mixed]...
set -u

if [[ -z ${IS_ISOLATED:-} ]]; then
  IS_ISOLATED=1 exec unshare --mount --net --pid --fork --kill-child "$0" "$@"
fi
(($# > 0)) || set -- ext4 ext4-small-inodes xfs btrfs tmpfs overlay overlay-mixed
ip link set lo up
root=$(mktemp -d)
cd "$root" || exit
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait; umount -q disk layers; rm -r "$root"' EXIT
mkdir disk layers lower
coflow key generate cluster.key >/dev/null
printf 'allow_single_copy = true\n[[hosts]]\nid = 0\nname = "a"\naddress = "127.0.0.1:7700"\n' >cluster.toml
export COFLOW_SOCKET=$root/socket
failure_count=0

create_file_system() {
  rm -f image
  truncate --size 320M image
  case $1 in
    ext4 | overlay*) mkfs.ext4 -q -I 256 image ;;
    ext4-small-inodes) mkfs.ext4 -q -I 128 image ;;
    xfs | btrfs) "mkfs.$1" -q image ;;
  esac >/dev/null 2>&1
}
mount_file_system() {
  case $1 in
    tmpfs) mount -t tmpfs -o size=64M none disk ;;
    overlay*)
      mount -o loop image layers && mkdir -p layers/{lower,upper,work}
      local lower=layers/lower
      [[ $1 == overlay ]] || lower=lower
      mount -t overlay -o "lowerdir=$lower,upperdir=layers/upper,workdir=layers/work,xino=off" none disk
      ;;
    *) mount -o loop image disk ;;
  esac
}
# Sets `id`.
start_daemon() {
  coflowd --cluster cluster.toml --host a --data-directory "${1:-disk/data}" --socket socket 2>>log &
  daemon=$!
  until id=$(coflow metrics --json 2>/dev/null | grep -o '"directory_id":"[0-9a-f]*"'); do
    kill -0 $daemon || { tail -n 1 log && exit 1; }
    sleep 0.02
  done
}
stop_daemon() {
  kill "-${1:-TERM}" $daemon
  wait $daemon 2>/dev/null
}
# The host needs a quorum to write, and its id has changed in most of the cases.
advance_log() {
  coflow recover --assume-current >/dev/null
  coflow cancel "$(coflow open)" >/dev/null
}
fill_disk() {
  for size in 1M 4k; do dd if=/dev/zero of=disk/filler-$size bs=$size conv=fsync 2>/dev/null; done
}
# Usage: expect_id same|new DESCRIPTION. Restarts the stopped daemon, and stops it again.
expect_id() {
  local old_id=$id result=new
  start_daemon "${3:-}"
  stop_daemon
  [[ $id != "$old_id" ]] || result=same
  [[ $result == "$1" ]] && return
  echo "$kind: $2: expected the $1 id, got the $result one"
  ((++failure_count))
}

for kind; do
  create_file_system "$kind"
  mount_file_system "$kind" || exit
  start_daemon && advance_log && stop_daemon KILL
  expect_id same "a crash"
  chown -R nobody disk/data && chmod -R g+r disk/data && chown -R root disk/data
  expect_id same "chown"
  mkdir disk/parent && mv disk/data disk/parent/moved
  expect_id same "a rename" disk/parent/moved
  mv disk/parent/moved disk/data
  if [[ $kind != tmpfs ]]; then
    umount -q disk layers
    mount_file_system "$kind"
    expect_id same "a remount"
  fi
  cp -a disk/data disk/copy && rm -r disk/data && mv disk/copy disk/data && coflow adopt disk/data >/dev/null
  expect_id same "an adoption"

  for restore in "rm -r disk/data && cp -a backup disk/data" "cp -a backup/. disk/data" \
    "tar -cf - -C backup . | tar -xf - -C disk/data" "rsync -a --delete backup/ disk/data" \
    "rsync -a --inplace --delete backup/ disk/data"; do
    for state in stopped running; do
      rm -rf backup
      [[ $state == running ]] || cp -a disk/data backup
      start_daemon && advance_log
      [[ $state == stopped ]] || { sleep 2.5 && cp -a disk/data backup && advance_log; }
      stop_daemon KILL
      # rsync skips files whose size is equal and whose time is within the same second.
      touch -d '1 minute ago' backup/*
      bash -c "$restore"
      expect_id new "a backup of the $state daemon, then $restore"
    done
  done

  fill_disk
  expect_id same "a full disk"
  expect_id same "a second start on a full disk"
  # btrfs refuses even this overwrite.
  dd if=backup/directory_id of=disk/data/directory_id conv=notrunc,fsync status=none ||
    { rm disk/filler-4k && cp backup/directory_id disk/data; }
  expect_id new "a restored file on a full disk"
  expect_id same "the start after that"
  umount -q disk layers
  echo "$kind: checked"
done
((failure_count == 0))
