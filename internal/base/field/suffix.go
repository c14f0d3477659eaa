package field

import "encoding/binary"

// A suffix follows bytes whose length is not given, so its own length comes last.
const suffixLengthSize = 4

// EndSuffix makes a suffix of what has been appended to buf since it had the length start.
func EndSuffix(buf []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buf, uint32(len(buf)-start))
}

// CutSuffix reverses EndSuffix, without copying.
func CutSuffix(buf []byte) (before, suffix []byte, ok bool) {
	end := len(buf) - suffixLengthSize
	if end < 0 {
		return nil, nil, false
	}
	start := end - int(binary.LittleEndian.Uint32(buf[end:]))
	if start < 0 {
		return nil, nil, false
	}
	return buf[:start], buf[start:end], true
}
