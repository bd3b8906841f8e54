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
