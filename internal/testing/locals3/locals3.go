// Package locals3 runs SeaweedFS on loopback, for tests that need a real S3-compatible service.
package locals3

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/manage"
)

const (
	bucket, accessKey, secretKey = "backups", "tester", "the-secret-key"
	// grpcOffset is from each HTTP port to its gRPC port.
	grpcOffset = 10000

	identities = `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
)

// Start runs a server until the test ends, and returns a target in an empty bucket. Outside CI it skips the test if `weed` is not installed.
func Start(t testing.TB) (manage.BackupTarget, *os.Process) {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("SeaweedFS is not installed")
	}
	must.Pass(t, err)
	// The server takes many ports, so it gets an address of its own.
	dir, host := t.TempDir(), fmt.Sprintf("127.83.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	must.Pass(t, os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil, identities, accessKey, secretKey), 0o600))
	first := freePorts(t, host)
	server := exec.Command(program, "server", "-dir=.", "-ip="+host, "-ip.bind="+host, "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=1MiB", "-filer.localSocket=filer.sock",
		fmt.Sprint("-master.port=", first), fmt.Sprint("-volume.port=", first+1), fmt.Sprint("-filer.port=", first+2), fmt.Sprint("-s3.port=", first+3),
		"-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0")
	server.Dir, server.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var said bytes.Buffer
	server.Stdout, server.Stderr = &said, &said
	must.Pass(t, server.Start())
	t.Cleanup(func() {
		must.Pass(t, server.Process.Kill())
		_ = server.Wait() // It reports the kill.
		if t.Failed() {
			t.Logf("SeaweedFS ended with %v, and last said:\n%s", server.ProcessState, said.Bytes()[max(0, said.Len()-4000):])
		}
		for i, part := range []string{"master", "volume", "filer", "s3"} {
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, first+i+grpcOffset)) // Not every version makes them.
		}
	})
	endpoint := fmt.Sprint(host, ":", first+3)
	client := must.Have(minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1}))(t)
	// A new server takes one object, and then stalls until it has run for 15 s.
	taken := 0
	must.Eventually(t, "SeaweedFS takes objects", func() bool {
		_ = client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) // It may exist by now.
		_, err := client.PutObject(t.Context(), bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{})
		if err == nil {
			taken++
		}
		return taken == 3
	})
	return manage.BackupTarget{Location: "http://" + endpoint + "/" + bucket + "/store", AccessKey: accessKey, SecretKey: secretKey}, server.Process
}

// freePorts returns the first of four ports that are free at host, as are their gRPC ports. Some service of the
// machine may listen on every address. The server also names sockets in /tmp after its ports, so no other test may have the same.
func freePorts(t testing.TB, host string) (first int) {
	must.Eventually(t, "some ports are free", func() bool {
		first = 2000 + 4*rand.IntN(1000)
		for port := first; port < first+4; port++ {
			for _, each := range []int{port, port + grpcOffset} {
				listener, err := net.Listen("tcp", fmt.Sprint(host, ":", each))
				if err != nil {
					return false
				}
				must.Pass(t, listener.Close())
			}
		}
		claim, err := net.Listen("unix", fmt.Sprint("@placewell-seaweedfs-", first))
		if err == nil {
			t.Cleanup(func() { claim.Close() })
		}
		return err == nil
	})
	return first
}
