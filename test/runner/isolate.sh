# The first process of a job's namespaces: isolate.sh DIRECTORY COMMAND...
# It stays, because such a process gets no signals. All that the job leaves running ends with it.
set -e
disk=$1
shift
ip link set lo up
# Sixty clusters that sync to one device hold each other up for seconds. So t.TempDir gets an ext4 of its
# own, on a device in memory that takes only what is written. Only root may make one.
if [ -n "$disk" ]; then
	mount -t tmpfs disk "$disk"
	mkfs.ext4 -q -O ^has_journal,^resize_inode,sparse_super2 -E nodiscard,lazy_itable_init,num_backup_sb=0 -N 1000000 "$disk/image" 64G >/dev/null
	mount -o loop,discard,noinit_itable "$disk/image" "$disk"
	export GOTMPDIR="$disk"
fi
"$@"
exit
