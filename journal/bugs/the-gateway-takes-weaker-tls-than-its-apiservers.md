# The gateway took weaker TLS than its apiservers

**Problem.** In front of an apiserver with `--tls-min-version=VersionTLS13`, curl got 200 from the gateway over TLS 1.2 with AES-CBC and SHA-1. The gateway had Go's default ciphers, and no flag to change them.

| Option | Verdict |
|---|---|
| Demand TLS 1.3 by default | Never weaker than any apiserver. But it would lock out, at an upgrade, kubelets whose FIPS builds stop at 1.2, and pods with old runtimes once they come through the gateway |
| Find each apiserver's policy by trial handshakes | Apiservers can differ or be down, and the gateway's policy would then change while it runs |
| **TLS 1.2 with only ECDHE and AEAD ciphers by default, and kube-apiserver's two flags** | Chosen. HTTP/2 forbids the other ciphers anyway, so no kubelet used them |

The flags are parsed by Kubernetes' own library, so an apiserver's values can be copied. Versions below 1.2 are refused, and so is a list of ciphers with which HTTP/2 could not work.
`TestHandshakesKeepToTheTLSPolicy` offers each cipher alone.
