# Wide ciphers
<!-- Volumes: what TLS, XTS and signatures cost for each byte, our own loops with VAES that were not kept, and what libraries give instead -->

In `real-peak` on an AMD Zen 3, TLS took 158 of an operation's 946 µs, signatures 33 and encryption at rest 28. Copies in user space took another 57, most of them into and out of TLS records.
That processor has VAES and VPCLMULQDQ, which work on two blocks at once. But AWS-LC uses them only with AVX-512, and never for GCM-SIV.
