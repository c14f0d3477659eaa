//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

// volatileDisk is a file system that keeps through a loss of power only what POSIX
// promises: a file's bytes once it was synced, and a name once its directory was.
//
// This process serves it, so only other processes may use it.
type volatileDisk struct {
	dir  string
	root *node

	mu sync.Mutex // guards every node too
	// stalled is set once syncs take no more effect. They hang until it is closed.
	stalled chan struct{}
}

const pageSize = 4096

// contents is a node at one moment. A page never changes, and nil is all zeros.
type contents struct {
	mode     uint32
	modified time.Time
	size     uint64
	pages    []*[pageSize]byte
	names    map[string]*node // only of a synced directory; the library has the present ones
}

// node is a file or a directory.
type node struct {
	fs.Inode
	disk        *volatileDisk
	now, synced contents
	// links counts a file's names beyond the first. The kernel will not link a file whose count has fallen to zero.
	links uint32
}

func newVolatileDisk(t *testing.T, dir string) *volatileDisk {
	d := &volatileDisk{dir: dir}
	d.root = d.newNode(fuse.S_IFDIR | 0o700)
	must.Pass(t, errors.Join(os.MkdirAll(dir, 0o700), d.mount()))
	t.Cleanup(func() { must.Pass(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return d
}

func (d *volatileDisk) newNode(mode uint32) *node {
	empty := contents{mode: mode, modified: time.Now()}
	return &node{disk: d, now: empty, synced: empty}
}

func (d *volatileDisk) mount() error {
	cached := time.Hour // nothing changes behind the kernel's back
	_, err := fs.Mount(d.dir, d.root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true, DisableSplice: true},
		EntryTimeout: &cached, AttrTimeout: &cached,
	})
	if err != nil {
		return errors.Join(errors.New("a loss of power needs FUSE"), err)
	}
	_, err = os.Stat(d.dir) // until the kernel has asked who owns the root, it takes that to be user 0
	return err
}

// stall is the instant at which the power fails. Kill the disk's users, and then reboot it.
func (d *volatileDisk) stall() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stalled = make(chan struct{})
}

// loss is what a reboot discarded.
type loss struct{ pages, names int }

// reboot mounts what was synced, without the kernel's caches. Each page that was
// written over a synced one but not synced itself survives with the chance torn.
func (d *volatileDisk) reboot(torn float64) (lost loss, err error) {
	close(d.stalled)
	err = unix.Unmount(d.dir, unix.MNT_DETACH)
	d.mu.Lock()
	d.root, d.stalled = d.root.remains(torn, &lost), nil
	d.mu.Unlock()
	return lost, errors.Join(err, d.mount())
}

func (n *node) remains(torn float64, lost *loss) *node {
	left := n.synced
	left.pages, left.names = slices.Clone(left.pages), map[string]*node{}
	for i, page := range n.now.pages {
		switch old := i < len(left.pages); {
		case old && page == left.pages[i]:
		case old && rand.Float64() < torn:
			left.pages[i] = page
		default:
			lost.pages++
		}
	}
	for name, child := range n.Children() {
		if n.synced.names[name] != child.Operations() {
			lost.names++
		}
	}
	for name, child := range n.synced.names {
		left.names[name] = child.remains(torn, lost)
	}
	kept := &node{disk: n.disk, now: left, synced: left}
	kept.now.pages = slices.Clone(left.pages)
	return kept
}

func (n *node) lock() (unlock func()) {
	n.disk.mu.Lock()
	return n.disk.mu.Unlock
}

func (n *node) adopt(ctx context.Context, child *node) *fs.Inode {
	return n.NewPersistentInode(ctx, child, fs.StableAttr{Mode: child.now.mode & syscall.S_IFMT})
}

func (n *node) OnAdd(ctx context.Context) {
	for name, child := range n.synced.names {
		n.AddChild(name, n.adopt(ctx, child), false)
	}
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	unlock := n.lock()
	if stalled := n.disk.stalled; stalled != nil {
		unlock()
		<-stalled
		return syscall.EIO
	}
	defer unlock()
	n.synced = n.now
	n.synced.pages, n.synced.names = slices.Clone(n.now.pages), map[string]*node{}
	for name, child := range n.Children() {
		n.synced.names[name] = child.Operations().(*node)
	}
	return 0
}

func (n *node) describe(out *fuse.Attr) {
	out.Mode, out.Size, out.Nlink = n.now.mode, n.now.size, 1+n.links
	out.Owner = *fuse.CurrentOwner()
	out.SetTimes(nil, &n.now.modified, nil)
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer n.lock()()
	n.describe(&out.Attr)
	return 0
}

func (n *node) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	defer n.lock()()
	if mode, ok := in.GetMode(); ok {
		n.now.mode = n.now.mode&syscall.S_IFMT | mode
	}
	if modified, ok := in.GetMTime(); ok {
		n.now.modified = modified
	}
	if size, ok := in.GetSize(); ok {
		if size < n.now.size && size%pageSize != 0 {
			clear(n.rewrite(size))
		}
		n.resize(size)
	}
	n.describe(&out.Attr)
	return 0
}

func (n *node) resize(size uint64) {
	count := int((size + pageSize - 1) / pageSize)
	n.now.size = size
	n.now.pages = append(n.now.pages, make([]*[pageSize]byte, max(0, count-len(n.now.pages)))...)[:count]
}

// rewrite replaces the page at an offset by a copy, and returns that from the offset on.
func (n *node) rewrite(offset uint64) []byte {
	page := new([pageSize]byte)
	if old := n.now.pages[offset/pageSize]; old != nil {
		*page = *old
	}
	n.now.pages[offset/pageSize] = page
	return page[offset%pageSize:]
}

func (n *node) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	defer n.lock()()
	n.resize(max(n.now.size, uint64(offset)+uint64(len(data))))
	for done := 0; done < len(data); {
		done += copy(n.rewrite(uint64(offset)+uint64(done)), data[done:])
	}
	n.now.modified = time.Now()
	return uint32(len(data)), 0
}

func (n *node) Read(_ context.Context, _ fs.FileHandle, out []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	defer n.lock()()
	out = out[:max(0, min(int64(len(out)), int64(n.now.size)-offset))]
	clear(out)
	for at := offset; at < offset+int64(len(out)); at += pageSize - at%pageSize {
		if page := n.now.pages[at/pageSize]; page != nil {
			copy(out[at-offset:], page[at%pageSize:])
		}
	}
	return fuse.ReadResultData(out), 0
}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_KEEP_CACHE, 0
}

func (n *node) create(ctx context.Context, mode uint32, out *fuse.EntryOut) *fs.Inode {
	child := n.disk.newNode(mode)
	child.describe(&out.Attr)
	return n.adopt(ctx, child)
}

func (n *node) Create(
	ctx context.Context, _ string, _, mode uint32, out *fuse.EntryOut,
) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	return n.create(ctx, fuse.S_IFREG|mode, out), nil, fuse.FOPEN_KEEP_CACHE, 0
}

func (n *node) Mkdir(ctx context.Context, _ string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.create(ctx, fuse.S_IFDIR|mode, out), 0
}

func (n *node) Link(_ context.Context, target fs.InodeEmbedder, _ string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.lock()()
	target.(*node).links++
	target.(*node).describe(&out.Attr)
	return target.EmbeddedInode(), 0
}

func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	defer n.lock()()
	file := n.GetChild(name).Operations().(*node)
	file.links -= min(file.links, 1)
	return 0
}

// The library moves and removes the names.
func (n *node) Rename(context.Context, string, fs.InodeEmbedder, string, uint32) syscall.Errno {
	return 0
}

func (n *node) Rmdir(_ context.Context, name string) syscall.Errno {
	if len(n.GetChild(name).Children()) > 0 {
		return syscall.ENOTEMPTY
	}
	return 0
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const blocks = 1 << 20
	*out = fuse.StatfsOut{Bsize: pageSize, Frsize: pageSize, Blocks: blocks, Bfree: blocks, Bavail: blocks, NameLen: 255}
	return 0
}

func TestVolatileDiskKeepsOnlyWhatWasSynced(t *testing.T) {
	if testing.Short() {
		t.Skip("only the long scenarios need FUSE")
	}
	d := newVolatileDisk(t, t.TempDir())
	shell := func(script string) string {
		out, err := exec.Command("sh", "-ec", `cd "$0"; `+script, d.dir).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	shell(`echo kept >first; ln first second; rm first; ln second whole; rm second
		echo kept >grown; echo lost >empty; echo kept >removed; mkdir dir; echo lost >dir/unnamed
		sync whole grown removed dir/unnamed .
		echo lost >>grown; rm removed; echo lost >new; sync new`)
	d.stall()
	lost := must.Have(d.reboot(0))(t)
	if got, want := shell("grep -r '' . | sort; ls dir empty"), "./grown:kept\n./removed:kept\n./whole:kept\nempty\n\ndir:\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if want := (loss{pages: 2, names: 2}); lost != want {
		t.Errorf("it lost %+v, want %+v", lost, want)
	}
}
