package packing

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"keyspace/internal/codec"
	"keyspace/internal/drill/objects"
)

var corpusDir = flag.String("corpus", "", "a directory that TestRecordCorpus in conformance/kubernetes has filled")

func drillValues(kind objects.Kind, n int) (samples []Sample) {
	maker := objects.NewMaker(kind, 7)
	for i := range uint64(n) {
		key := fmt.Appendf(nil, "/registry/events/drill-abcdefgh-%05d/pod-%016x.%016x", i%200, i*0x9e3779b97f4a7c15, i)
		samples = append(samples, Sample{key, maker.Append(nil, key, objects.Stamp{Sequence: i, Due: 1.8e18 + int64(i)*6666, Tag: uint32(i % 200)})})
	}
	return samples
}

func TestRivals(t *testing.T) {
	if *corpusDir == "" {
		t.Skip()
	}
	sets := map[string][]Sample{"drill events": drillValues(objects.Event(), 50000), "drill pods": drillValues(objects.Pod(), 6000)}
	random := rand.NewChaCha8([32]byte{})
	for _, s := range sets["drill events"] {
		v := make([]byte, 700)
		random.Read(v)
		sets["random"] = append(sets["random"], Sample{s.Key, v})
	}
	for _, name := range []string{"events", "pods", "leases"} {
		b, _ := os.ReadFile(filepath.Join(*corpusDir, name))
		for r := codec.NewReader(b); r.Len() > 0; {
			sets["real "+name] = append(sets["real "+name], Sample{r.Bytes(), r.Bytes()})
		}
	}
	for _, name := range []string{"real events", "real pods", "real leases", "drill events", "drill pods", "random"} {
		all := sets[name]
		cut := len(all) * 2 / 3
		test := all[cut:]
		var train []Sample
		for i, n := cut-1, 0; i >= 0 && n < 4<<20; i-- {
			train, n = append(train, all[i]), n+len(all[i].Value)
		}
		began := time.Now()
		d := Learn(train)
		var none *Dictionary
		fmt.Printf("%s: %d values, %d B, key %d; dictionary %d in %v\n", name, len(test), none.PackedSize(test)/len(test), len(test[0].Key), len(d.text), time.Since(began))
		try := func(how string, group int, pack func(b, k, v []byte) []byte, unpack func(b, k, p []byte) []byte) {
			var in []Sample
			for g := range slices.Chunk(test, group) {
				var v []byte
				for _, s := range g {
					v = append(v, s.Value...)
				}
				in = append(in, Sample{g[0].Key, v})
			}
			var out [][]byte
			var b []byte
			size := 0
			for _, s := range in {
				out = append(out, pack(nil, s.Key, s.Value))
				size += min(len(out[len(out)-1]), len(s.Value))
				if !bytes.Equal(unpack(nil, s.Key, out[len(out)-1]), s.Value) {
					t.Fatal(how)
				}
			}
			enc, dec := time.Hour, time.Hour
			for range 3 {
				t0 := time.Now()
				for _, s := range in {
					b = pack(b[:0], s.Key, s.Value)
				}
				t1 := time.Now()
				for i, s := range in {
					b = unpack(b[:0], s.Key, out[i])
				}
				enc, dec = min(enc, t1.Sub(t0)), min(dec, time.Since(t1))
			}
			n := time.Duration(len(test))
			fmt.Printf("   %-28s %5d B  pack %8v  unpack %8v\n", how, size/len(test), enc/n, dec/n)
		}
		set := Set{d}
		try("ours", 1, func(b, k, v []byte) []byte {
			if b, ok := d.Pack(b, k, v); ok {
				return b
			}
			return append(append(b, 0), v...)
		}, func(b, k, p []byte) []byte {
			if p[0] == 0 {
				return append(b, p[1:]...)
			}
			b, _ = set.Unpack(b, k, p)
			return b
		})
		s2p := func(b, _, v []byte) []byte { return s2.Encode(b[:cap(b)], v) }
		s2u := func(b, _, p []byte) []byte { b, _ = s2.Decode(b[:cap(b)], p); return b }
		var hs, hd huff0.Scratch
		hs.Reuse = huff0.ReusePolicyNone
		var tmp []byte
		block := (64 << 10) / len(test[0].Value)
		for _, g := range []int{1, 8, block} {
			try(fmt.Sprint("S2, blocks of ", g), g, s2p, s2u)
		}
		try(fmt.Sprint("S2+Huffman, blocks of ", block), block, func(b, _, v []byte) []byte {
			tmp = s2p(tmp, nil, v)
			c, _, err := huff0.Compress4X(tmp, &hs)
			if err != nil {
				return append(append(b, 0), tmp...)
			}
			return append(codec.AppendUint(b, uint64(len(tmp))), c...)
		}, func(b, _, p []byte) []byte {
			r := codec.NewReader(p)
			n := int(r.Uint())
			if n == 0 {
				return s2u(b, nil, r.Rest())
			}
			tb, c, _ := huff0.ReadTable(r.Rest(), &hd)
			tmp = slices.Grow(tmp[:0], n)
			o, _ := tb.Decoder().Decompress4X(tmp[:0:n], c)
			return s2u(b, nil, o)
		})
		zs := func(how string, g int, eo []zstd.EOption, do []zstd.DOption) {
			e, _ := zstd.NewWriter(nil, append(eo, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))...)
			dd, _ := zstd.NewReader(nil, append(do, zstd.WithDecoderConcurrency(1))...)
			try(how, g, func(b, _, v []byte) []byte { return e.EncodeAll(v, b) }, func(b, _, p []byte) []byte { b, _ = dd.DecodeAll(p, b); return b })
		}
		zs(fmt.Sprint("zstd, blocks of ", block), block, nil, nil)
		if len(d.text) > 100 {
			sd := s2.MakeDict(d.text[:min(len(d.text), 65535)], nil)
			try("S2, dictionary", 1, func(b, _, v []byte) []byte { return sd.Encode(b[:cap(b)], v) }, func(b, _, p []byte) []byte { b, _ = sd.Decode(b[:cap(b)], p); return b })
			zs("zstd, dictionary", 1, []zstd.EOption{zstd.WithEncoderDictRaw(1, d.text)}, []zstd.DOption{zstd.WithDecoderDictRaw(1, d.text)})
		}
	}
}
