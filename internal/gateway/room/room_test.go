package room

import "testing"

func TestAnAccountGetsAQuarterAndOnlyUrgentClaimsTheLastEighth(t *testing.T) {
	r := New(80, 0)
	fill := func(c Claim) (granted int) {
		for c.Bytes = 1; r.Take(c); {
			granted++
		}
		return granted
	}
	got := [...]int{fill(Claim{}), fill(Claim{Account: 1}), fill(Claim{Account: 2}), fill(Claim{Account: 3}), fill(Claim{Account: 4, Urgent: true})}
	if got != [...]int{20, 20, 20, 10, 10} {
		t.Fatal(got)
	}
	if r.Give(Claim{Bytes: 20}); r.Full() != 0.75 {
		t.Fatal(r.Full())
	}
}

func TestFilesLimitOnlyTheClaimsThatNeedThem(t *testing.T) {
	r, file := New(80, 1), Claim{Files: 1}
	if first, second := r.Take(file), r.Take(file); !first || second || !r.Take(Claim{Bytes: 1}) {
		t.Fatal(first, second)
	}
	if r.Give(file); !r.Take(file) {
		t.Fatal("the file was not given back")
	}
}

func TestAFullAccountCostsNoOtherItsRoomNorItselfItsUrgentClaims(t *testing.T) {
	const size = 1 << 30
	r := New(size, 0)
	r.Take(Claim{Account: 1, Bytes: size / 4})
	for bit := 1; bit < 64; bit++ {
		if other := (Claim{Account: 1 + 1<<bit, Bytes: 1}); !r.Take(other) {
			t.Errorf("account %#x is refused", other.Account)
		}
	}
	if !r.Take(Claim{Account: 1, Bytes: 100 << 10, Urgent: true}) {
		t.Error("its own urgent claim is refused")
	}
}

func TestOneAccountCannotFillTheLastEighth(t *testing.T) {
	r := New(1<<30, 0)
	for account := range uint64(5) {
		for r.Take(Claim{Account: account, Bytes: 100 << 10, Urgent: account == 4}) {
		}
	}
	if !r.Take(Claim{Account: 5, Bytes: 100 << 10, Urgent: true}) {
		t.Error("another's urgent claim is refused")
	}
}

func TestAnAccountGetsAQuarterOfEachPart(t *testing.T) {
	for use := Watch; use < uses; use++ {
		r := New(1<<10, 0)
		for account := range uint64(5) {
			granted, want := int64(0), r.part(use)/4
			for r.Take(Claim{Account: account, Use: use, Bytes: 1}) {
				granted++
			}
			if account == 4 {
				want = 0
			}
			if granted != want {
				t.Errorf("for use %d, account %d got %d bytes, want %d", use, account, granted, want)
			}
		}
	}
}
