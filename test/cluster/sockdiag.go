package cluster

import (
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// askForInode asks the kernel for the inode of one IPv4 TCP socket, by sock_diag(7), and returns 0
// if it does not say. Unlike a search of /proc/net/tcp, that is as quick among 40,000 sockets as among ten.
func askForInode(local, remote *net.TCPAddr) uint32 {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)

	// A struct nlmsghdr, and a struct inet_diag_req_v2.
	request := make([]byte, unix.NLMSG_HDRLEN+56)
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.NLMSG_HDRLEN:]
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(remote.Port))
	copy(body[12:], local.IP.To4())
	copy(body[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(body[48:], ^uint64(0)) // no cookie
	if _, err := unix.Write(fd, request); err != nil {
		return 0
	}

	const inodeAt = unix.NLMSG_HDRLEN + 68 // in a struct inet_diag_msg
	reply := make([]byte, 4096)
	n, err := unix.Read(fd, reply)
	if err != nil || n < inodeAt+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeAt:])
}

// kernelAnswers reports whether askForInode finds a socket that is known to be open.
var kernelAnswers = sync.OnceValue(func() bool {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return false
	}
	defer conn.Close()
	return askForInode(conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)) != 0
})
