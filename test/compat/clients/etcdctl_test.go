// Package clients tries the tools and libraries that etcd's users have today.
package clients

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

func TestEtcdctlWorks(t *testing.T) {
	t.Parallel()
	for version, binary := range map[string]string{"3.7": target.EtcdTool(t, "etcdctl"), "3.4": "/usr/bin/etcdctl"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			e := etcdctl{t, binary, target.Start(t).Endpoints()}
			require.Contains(t, e.run("version"), "etcdctl version: "+version)
			e.keys()
			e.watches()
			e.leases()
			e.maintenance()
		})
	}
}

type etcdctl struct {
	t         *testing.T
	binary    string
	endpoints []string
}

func (e etcdctl) command(line string) *exec.Cmd {
	args := append([]string{"--endpoints", strings.Join(e.endpoints, ","), "--command-timeout", "1m", "--dial-timeout", "1m"}, strings.Fields(line)...)
	return exec.CommandContext(clustertest.Context(e.t), e.binary, args...)
}

// run returns the output of a command that must succeed, as one line.
func (e etcdctl) run(line string, input ...string) string {
	e.t.Helper()
	command := e.command(line)
	command.Stdin = strings.NewReader(strings.Join(input, "\n") + "\n")
	output, err := command.CombinedOutput()
	require.NoError(e.t, err, "etcdctl %s: %s", line, output)
	return strings.Join(strings.Fields(string(output)), " ")
}

func (e etcdctl) prints(line, want string, input ...string) {
	e.t.Helper()
	require.Equal(e.t, want, e.run(line, input...), "etcdctl %s", line)
}

func (e etcdctl) fails(line, want string) {
	e.t.Helper()
	output, err := e.command(line).CombinedOutput()
	require.Error(e.t, err, "etcdctl %s: %s", line, output)
	require.Contains(e.t, string(output), want)
}

// streams runs a command that never ends by itself until it has printed want.
func (e etcdctl) streams(line, want string) {
	e.t.Helper()
	command := e.command(line)
	output, err := command.StdoutPipe()
	require.NoError(e.t, err)
	require.NoError(e.t, command.Start())
	defer command.Wait()
	defer command.Process.Kill()
	words := bufio.NewScanner(output)
	words.Split(bufio.ScanWords)
	var got []string
	for len(got) < len(strings.Fields(want)) && words.Scan() {
		got = append(got, words.Text())
	}
	require.Equal(e.t, want, strings.Join(got, " "), "etcdctl %s", line)
}

func (e etcdctl) keys() {
	e.prints("put /a 1", "OK")
	e.prints("put /b 2", "OK")
	e.prints("put /a 3 --prev-kv", "OK /a 1")
	e.prints("get / --prefix", "/a 3 /b 2")
	e.prints("get /a --rev 2 --print-value-only", "1")
	e.prints("get / --from-key --sort-by MODIFY --order DESCEND --limit 1 --keys-only", "/a")
	e.prints("txn", "SUCCESS OK", `mod("/a") = "4"`, "", "put /c 4", "", "get /a", "")
	e.prints("txn", "FAILURE /a 3", `value("/a") = "1"`, "", "put /c 5", "", "get /a", "")
	e.prints("del /b --prev-kv", "1 /b 2")
	e.prints("compaction 3", "compacted revision 3")
	e.fails("get /a --rev 2", "etcdserver: mvcc: required revision has been compacted")
	e.fails("get /a --rev 99", "etcdserver: mvcc: required revision is a future revision")
}

func (e etcdctl) watches() {
	e.streams("watch / --prefix --rev 4 --prev-kv", "PUT /a 1 /a 3 PUT /c 4 DELETE /b 2 /b")
	e.fails("watch /a --rev 2", "required revision has been compacted")
}

func (e etcdctl) leases() {
	id := strings.Fields(e.run("lease grant 600"))[1]
	e.prints("put /held x --lease "+id, "OK")
	e.prints("lease list", "found 1 leases "+id)
	require.Regexp(e.t, `granted with TTL\(600s\), remaining\([56]\d\ds\), attached keys\(\[/held\]\)`, e.run("lease timetolive --keys "+id))
	e.prints("lease keep-alive --once "+id, "lease "+id+" keepalived with TTL(600)")
	e.prints("lease revoke "+id, "lease "+id+" revoked")
	e.prints("get /held", "")
	e.prints("lease timetolive "+id, "lease "+id+" already expired")
	e.prints("lock mutex echo locked", "locked")
}

func (e etcdctl) maintenance() {
	require.Equal(e.t, 3, strings.Count(e.run("member list"), "started"))
	require.Equal(e.t, 3, strings.Count(e.run("endpoint health --cluster"), "is healthy"))
	require.Equal(e.t, 3, strings.Count(e.run("defrag"), "Finished defragmenting"))
	e.prints("alarm list", "")
	e.prints("alarm disarm", "")

	var hashes []struct{ HashKV struct{ Hash uint32 } }
	require.NoError(e.t, json.Unmarshal([]byte(e.run("endpoint hashkv --rev 6 -w json")), &hashes))
	require.Len(e.t, hashes, 3)
	require.True(e.t, hashes[0] == hashes[1] && hashes[1] == hashes[2], "%v", hashes)

	_, follower := e.members()
	require.Contains(e.t, e.run(fmt.Sprintf("move-leader %x", follower)), "Leadership transferred")
	e.prints("put /after move", "OK")
	leader, _ := e.members()
	require.Equal(e.t, follower, leader)
}

// members returns the ids of the node that says it leads, and of another.
func (e etcdctl) members() (leader, follower uint64) {
	var nodes []struct {
		Status struct {
			Header struct {
				Member uint64 `json:"member_id"`
			}
			Leader uint64
		}
	}
	require.NoError(e.t, json.Unmarshal([]byte(e.run("endpoint status -w json")), &nodes))
	for _, node := range nodes {
		if id := node.Status.Header.Member; id == node.Status.Leader {
			leader = id
		} else {
			follower = id
		}
	}
	require.NotZero(e.t, leader)
	return leader, follower
}
