#!/bin/busybox sh
# The first process of the guest. Its exit ends the virtual machine.
# shellcheck shell=dash
set -e
/bin/busybox --install -s /bin
for module in /modules/*; do insmod "$module"; done
mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 root /root
mount -t proc proc /root/proc
mount -t sysfs sysfs /root/sys
mount -t devtmpfs devtmpfs /root/dev
mkdir /root/dev/shm
ln -s /proc/self/fd /root/dev/fd
for directory in dev/shm mnt run tmp var/lib var/tmp; do mount -t tmpfs tmpfs "/root/$directory"; done
mv /binaries /root/run/binaries
chmod -R a+rX /root/run/binaries
ip link set lo up

# Unlike chroot, switch_root lets the kernel find modprobe, and lets mount namespaces nest.
export PATH=/usr/sbin:/usr/bin RESPARE_SITE_GUEST=1
# shellcheck disable=SC2016
exec /bin/switch_root /root /bin/sh -c \
    '/run/binaries/test --exact "$0" --nocapture --include-ignored
     echo "guest test exit status: $?"
     busybox poweroff -f' "$(/bin/cat /test-name)"
