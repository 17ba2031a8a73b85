# The promise check, on the fixes

[The check](../../tests/outside/promises/README.md) was repeated, unchanged and with new seeds, in a check made apart from the fixes. Every run is here, and none was
repeated for a pass. Each had a release build and 60 s of faults. The light profiles had two or three cores each, now and then shared, and the heavy ones five or six, on a busy machine.
[Other tests](../../tests/outside/promises/ELSEWHERE.md) cover the promises that it does not judge.

    python3 tests/outside/promises/promise_check.py --profile PROFILE --seed SEED

These 248 runs had 3322 faults. Seeds 7401 to 7417 are one pass over every profile, at 999a5e3. Seeds 8101 to 8129 are a second, in another check, with five seeds each of `cold`, `pruned` and `builders`.
Seeds 8501 to 8517 are a third, at c3c7329, by yet another. Seeds 8601 to 8617 are a fourth, at 1038d5b, in a new check, each on cores of its own.
Seeds 8621 to 8635 add five each of `cold`, `pruned` and `builders`. Seeds 8801 to 8817 repeat that pass at 7efbf7d.
Seeds 8901 to 8917 are a [black-box check's](black-box.md) pass at bce0f29, 9301 to 9317 another's at 1149dad, and 9401 to 9417 a third's at 96c7375.
**Seeds 9501 to 9517 are a fourth's, on the final code.** Seeds 9521 to 9545, five each of `cold`, `pruned` and `builders`, were not run apart from the fixes.

| Commit | Profile | Seed | Faults | Acknowledged | Verdict | Why |
|---|---|--:|--:|--:|---|---|
| eeda6a9 | `mixed` | 7101 | 25 | 24,974 | **B2 broken** | [A confirmed ladder](#a-confirmed-ladder-is-called-invalid) |
| eeda6a9 | `gateway` | 7102 | 23 | 24,173 | **S35 broken** | [A held ladder](#a-held-ladder-misses-its-deadline) |
| eeda6a9 | `cold` | 7103 | 10 | 19,552 | held |  |
| eeda6a9 | `lost-chain` | 7104 | 1 | 9,795 | **B3, R6 broken** | [lost-blocks-stop-the-builders](../bugs/lost-blocks-stop-the-builders.md): both builders answered -28 to the end, nearly five minutes |
| eeda6a9 | `pruned` | 7105 | 9 | 24,884 | **B3 broken** | [unservable-branch-stops-builders](../bugs/unservable-branch-stops-builders.md), not yet fixed at that commit: a builder answered -28 for 15 s |
| eeda6a9 | `disks` | 7106 | 34 | 24,173 | held |  |
| eeda6a9 | `island` | 7107 | 7 | 11,261 | held |  |
| eeda6a9 | `gossip+floors` | 7108 | 8 | 15,311 | **B3, B4 broken** | [fallen-floor-is-not-refilled](../bugs/fallen-floor-is-not-refilled.md): over 4,700 deliveries took up to 23 s, and 330 submissions had not confirmed at the end |
| eeda6a9 | `scarce` | 7109 | 25 | 20,210 | held |  |
| eeda6a9 | `floors` | 7110 | 5 | 14,437 | held |  |
| eeda6a9 | `gossip` | 7111 | 18 | 22,197 | held |  |
| eeda6a9 | `timer` | 7112 | 21 | 18,921 | **B2 broken** | The same as 7101 |
| eeda6a9 | `quota` | 7113 | 27 | 15,609 | held |  |
| eeda6a9 | `calm` | 7114 | 0 | 24,897 | held |  |
| eeda6a9 | `builders` | 7115 | 5 | 135,265 | held |  |
| 33c185c | `reorg` | 7116 | 8 | 166,506 | held |  |
| 33c185c | `stacked` | 7117 | 9 | 204,414 | held |  |
| ca84001 | `pruned` | 7118 | 11 | 26,334 | held |  |
| 33d1d67 and 33c185c | `mixed` | 7119 | 29 | 22,313 | **B2, E2 broken** | Two programs. Only the older nodes failed: they refuse to import format 6, and name a package's own member as its rival |
| 5bcf3a1 | `gateway` | 7120 | 26 | 27,481 | held |  |
| 5bcf3a1 | `cold` | 7121 | 7 | 21,311 | held |  |
| 5bcf3a1 | `mixed` | 7122 | 26 | 22,163 | held |  |
| 5bcf3a1 | `gossip+floors` | 7201 | 8 | 14,204 | **B3, B4 broken** | The same as 7108 |
| 5bcf3a1 | `timer` | 7202 | 25 | 22,069 | held |  |
| 5bcf3a1 | `disks` | 7203 | 39 | 23,988 | held |  |
| 5bcf3a1 | `gateway` | 7204 | 30 | 24,175 | held |  |
| 5bcf3a1 | `island` | 7205 | 8 | 12,414 | held |  |
| 5bcf3a1 | `pruned` | 7206 | 10 | 27,972 | held |  |
| 5bcf3a1 | `scarce` | 7207 | 26 | 16,447 | held |  |
| 5bcf3a1 | `floors` | 7208 | 13 | 14,768 | held |  |
| 5bcf3a1 | `gossip` | 7209 | 20 | 22,522 | **B3 broken** | [A displaced package](#a-displaced-package-stays-out) |
| 5bcf3a1 | `quota` | 7210 | 29 | 20,729 | held |  |
| 5bcf3a1 | `gateway+disks` | 7211 | 27 | 21,605 | held |  |
| 5bcf3a1 | `cold+pruned` | 7212 | 5 | 26,330 | **B3, R6 broken** | The same as 7104 |
| 5bcf3a1 | `gateway+cold` | 7213 | 9 | 24,050 | **S23 broken** | [An abandonment](#an-abandonment-is-undone) |
| 5bcf3a1 | `mixed` | 7214 | 19 | 24,922 | held |  |
| 14a839f | `gossip+floors` | 7301 | 4 | 16,567 | held |  |
| 14a839f | `gossip` | 7302 | 19 | 24,226 | held |  |
| 14a839f | `gossip` | 7303 | 18 | 24,993 | **B3 broken** | The same as 7209 |
| 14a839f | `gateway` | 7304 | 25 | 22,359 | held |  |
| 14a839f | `mixed` | 7305 | 24 | 23,260 | held |  |
| 14a839f | `island` | 7306 | 8 | 11,879 | held |  |
| 14a839f | `gossip+floors` | 7307 | 8 | 14,166 | held |  |
| 14a839f | `pruned` | 7308 | 6 | 24,688 | held |  |
| 14a839f | `timer` | 7309 | 24 | 24,243 | held |  |
| 14a839f | `disks` | 7311 | 35 | 24,016 | held |  |
| 14a839f | `scarce` | 7312 | 26 | 16,676 | held |  |
| 14a839f | `cold` | 7313 | 9 | 18,637 | held |  |
| 14a839f | `gateway` | 7314 | 20 | 23,865 | held |  |
| 14a839f | `floors` | 7315 | 7 | 16,848 | held |  |
| 4e9780e | `gossip` | 7321 | 15 | 26,572 | held |  |
| 4e9780e | `gossip` | 7322 | 17 | 26,577 | **B3 broken** | [ruled-out-branch-hides-its-payments](../bugs/ruled-out-branch-hides-its-payments.md): the builders stayed on two branches for 45 s, and about 1,400 deliveries were late |
| 4e9780e | `gossip` | 7323 | 16 | 24,306 | held |  |
| 999a5e3 | `lost-chain` | 7401 | 1 | 9,807 | **B3, R6 broken** | The same as 7104 |
| 999a5e3 | `gossip+floors` | 7402 | 5 | 14,540 | held |  |
| 999a5e3 | `gossip` | 7403 | 15 | 25,283 | **B3, B4 broken** | The same as 7322: two branches for 47 s, and about 4,000 late |
| 999a5e3 | `gateway` | 7404 | 31 | 25,083 | held |  |
| 999a5e3 | `mixed` | 7405 | 23 | 26,215 | held |  |
| 999a5e3 | `island` | 7406 | 11 | 11,398 | held |  |
| 999a5e3 | `pruned` | 7407 | 7 | 28,532 | held |  |
| 999a5e3 | `cold` | 7408 | 6 | 21,525 | held |  |
| 999a5e3 | `disks` | 7409 | 37 | 24,456 | held |  |
| 999a5e3 | `scarce` | 7410 | 24 | 11,531 | held |  |
| 999a5e3 | `floors` | 7411 | 5 | 16,042 | held |  |
| 999a5e3 | `timer` | 7412 | 26 | 22,044 | held |  |
| 999a5e3 | `quota` | 7413 | 26 | 20,559 | held |  |
| 999a5e3 | `calm` | 7414 | 0 | 25,027 | held |  |
| 999a5e3 | `stacked` | 7415 | 8 | 168,095 | held |  |
| 999a5e3 | `reorg` | 7416 | 9 | 190,971 | held |  |
| 999a5e3 | `builders` | 7417 | 6 | 152,655 | held |  |
| 999a5e3 | `gateway` | 8101 | 22 | 23,510 | held |  |
| 999a5e3 | `mixed` | 8102 | 29 | 22,651 | held |  |
| 999a5e3 | `gossip` | 8103 | 17 | 22,150 | held |  |
| 999a5e3 | `lost-chain` | 8104 | 1 | 9,782 | **B3, R6 broken** | The same as 7104. Neither builder answered a call with anything but -28 |
| 999a5e3 | `cold` | 8105 | 10 | 17,469 | held |  |
| 999a5e3 | `pruned` | 8106 | 10 | 25,540 | held |  |
| 999a5e3 | `disks` | 8107 | 35 | 24,237 | held |  |
| 999a5e3 | `gossip+floors` | 8108 | 4 | 14,353 | **B3 broken** | [child-waits-although-its-parent-is-paid-for](../bugs/child-waits-although-its-parent-is-paid-for.md): one package took 18 s |
| 999a5e3 | `island` | 8109 | 7 | 11,978 | held |  |
| 999a5e3 | `scarce` | 8110 | 24 | 15,546 | held |  |
| 999a5e3 | `floors` | 8111 | 8 | 13,832 | held |  |
| 999a5e3 | `timer` | 8112 | 23 | 20,821 | held |  |
| 999a5e3 | `quota` | 8113 | 25 | 21,476 | held |  |
| 999a5e3 | `calm` | 8114 | 0 | 24,919 | held |  |
| 999a5e3 | `cold` | 8115 | 7 | 21,728 | held |  |
| 999a5e3 | `pruned` | 8116 | 11 | 24,245 | held |  |
| 999a5e3 | `cold` | 8117 | 7 | 21,681 | held |  |
| 999a5e3 | `pruned` | 8118 | 8 | 24,249 | held |  |
| 999a5e3 | `cold` | 8119 | 8 | 17,306 | held |  |
| 999a5e3 | `pruned` | 8120 | 9 | 29,398 | held |  |
| 999a5e3 | `cold` | 8121 | 7 | 21,474 | held |  |
| 999a5e3 | `pruned` | 8122 | 7 | 29,563 | held |  |
| 999a5e3 | `stacked` | 8123 | 8 | 198,898 | **B3, B4 broken** | [Stacked faults](#stacked-faults-delay-rich-ladders-too) |
| 999a5e3 | `reorg` | 8124 | 8 | 169,929 | held |  |
| 999a5e3 | `builders` | 8125 | 5 | 130,292 | held |  |
| 999a5e3 | `builders` | 8126 | 7 | 144,119 | held |  |
| 999a5e3 | `builders` | 8127 | 6 | 134,993 | held |  |
| 999a5e3 | `builders` | 8128 | 4 | 152,296 | held |  |
| 999a5e3 | `builders` | 8129 | 6 | 157,339 | held |  |
| c3c7329 | `gateway` | 8501 | 26 | 26,317 | held |  |
| c3c7329 | `gossip` | 8502 | 18 | 22,932 | held |  |
| c3c7329 | `mixed` | 8503 | 29 | 22,629 | held |  |
| c3c7329 | `pruned` | 8504 | 8 | 27,407 | held |  |
| c3c7329 | `gossip+floors` | 8505 | 6 | 14,946 | held |  |
| c3c7329 | `cold` | 8506 | 9 | 20,858 | held |  |
| c3c7329 | `disks` | 8507 | 37 | 24,039 | held |  |
| c3c7329 | `island` | 8508 | 11 | 11,881 | held |  |
| c3c7329 | `scarce` | 8509 | 25 | 16,551 | **S10 broken** | [A reorganization between two readings](#a-reorganization-between-two-readings) |
| c3c7329 | `floors` | 8510 | 5 | 14,474 | held |  |
| c3c7329 | `timer` | 8511 | 32 | 22,041 | held |  |
| c3c7329 | `quota` | 8512 | 25 | 19,965 | held |  |
| c3c7329 | `calm` | 8513 | 0 | 24,797 | held |  |
| c3c7329 | `lost-chain` | 8514 | 1 | 9,632 | **B3, R6 broken** | The same as 7104 |
| c3c7329 | `stacked` | 8515 | 9 | 185,043 | held |  |
| c3c7329 | `reorg` | 8516 | 8 | 169,649 | held |  |
| c3c7329 | `builders` | 8517 | 5 | 148,841 | held |  |
| 1038d5b | `mixed` | 8601 | 28 | 26,468 | held |  |
| 1038d5b | `calm` | 8602 | 0 | 24,754 | held |  |
| 1038d5b | `timer` | 8603 | 29 | 22,352 | held |  |
| 1038d5b | `scarce` | 8604 | 27 | 14,036 | held |  |
| 1038d5b | `floors` | 8605 | 8 | 14,891 | held |  |
| 1038d5b | `gossip` | 8606 | 15 | 24,485 | held |  |
| 1038d5b | `gossip+floors` | 8607 | 8 | 15,161 | held |  |
| 1038d5b | `island` | 8608 | 9 | 11,611 | held |  |
| 1038d5b | `pruned` | 8609 | 7 | 25,579 | held |  |
| 1038d5b | `lost-chain` | 8610 | 1 | 9,894 | **B3, R6 broken** | The same as 7104 |
| 1038d5b | `disks` | 8611 | 35 | 23,635 | held |  |
| 1038d5b | `cold` | 8612 | 5 | 25,196 | held |  |
| 1038d5b | `quota` | 8613 | 28 | 17,547 | held |  |
| 1038d5b | `gateway` | 8614 | 21 | 22,677 | held |  |
| 1038d5b | `reorg` | 8615 | 8 | 170,027 | held |  |
| 1038d5b | `builders` | 8616 | 5 | 151,461 | held |  |
| 1038d5b | `stacked` | 8617 | 8 | 195,848 | held |  |
| 1038d5b | `pruned` | 8621 | 8 | 24,279 | held |  |
| 1038d5b | `cold` | 8622 | 7 | 20,649 | held |  |
| 1038d5b | `pruned` | 8623 | 9 | 28,322 | **R1, S21 broken** | [A pruned parent](#a-pruned-parent) |
| 1038d5b | `cold` | 8624 | 8 | 20,935 | held |  |
| 1038d5b | `pruned` | 8625 | 9 | 25,172 | held |  |
| 1038d5b | `cold` | 8626 | 9 | 19,557 | held |  |
| 1038d5b | `pruned` | 8627 | 9 | 26,832 | held |  |
| 1038d5b | `cold` | 8628 | 6 | 21,903 | held |  |
| 1038d5b | `pruned` | 8629 | 10 | 26,605 | held |  |
| 1038d5b | `cold` | 8630 | 4 | 22,567 | held |  |
| 1038d5b | `builders` | 8631 | 7 | 144,853 | held |  |
| 1038d5b | `builders` | 8632 | 7 | 145,304 | held |  |
| 1038d5b | `builders` | 8633 | 9 | 155,391 | held |  |
| 1038d5b | `builders` | 8634 | 6 | 142,381 | held |  |
| 1038d5b | `builders` | 8635 | 8 | 140,124 | held |  |
| 7efbf7d | `mixed` | 8801 | 20 | 22,892 | held |  |
| 7efbf7d | `calm` | 8802 | 0 | 24,921 | held |  |
| 7efbf7d | `timer` | 8803 | 23 | 22,830 | held |  |
| 7efbf7d | `scarce` | 8804 | 23 | 14,461 | held |  |
| 7efbf7d | `floors` | 8805 | 6 | 14,316 | held |  |
| 7efbf7d | `gossip` | 8806 | 15 | 24,186 | held |  |
| 7efbf7d | `gossip+floors` | 8807 | 6 | 16,770 | held |  |
| 7efbf7d | `island` | 8808 | 9 | 11,315 | held |  |
| 7efbf7d | `pruned` | 8809 | 6 | 24,514 | held |  |
| 7efbf7d | `lost-chain` | 8810 | 1 | 9,786 | **B3, R6 broken** | The same as 7104 |
| 7efbf7d | `disks` | 8811 | 31 | 23,973 | held |  |
| 7efbf7d | `cold` | 8812 | 8 | 20,528 | held |  |
| 7efbf7d | `quota` | 8813 | 28 | 18,162 | held |  |
| 7efbf7d | `gateway` | 8814 | 26 | 23,006 | held |  |
| 7efbf7d | `reorg` | 8815 | 8 | 165,925 | held |  |
| 7efbf7d | `builders` | 8816 | 6 | 150,527 | held |  |
| 7efbf7d | `stacked` | 8817 | 8 | 158,083 | held |  |
| bce0f29 | `mixed` | 8901 | 29 | 22,393 | held | |
| bce0f29 | `calm` | 8902 | 0 | 25,015 | held | |
| bce0f29 | `timer` | 8903 | 18 | 26,223 | held | |
| bce0f29 | `scarce` | 8904 | 21 | 19,483 | held | |
| bce0f29 | `floors` | 8905 | 7 | 13,906 | held | |
| bce0f29 | `gossip` | 8906 | 18 | 24,307 | held | |
| bce0f29 | `gossip+floors` | 8907 | 6 | 16,271 | held | |
| bce0f29 | `island` | 8908 | 9 | 11,078 | held | |
| bce0f29 | `pruned` | 8909 | 7 | 28,859 | held | |
| bce0f29 | `lost-chain` | 8910 | 1 | 9,705 | **B3, R6 broken** |The same as 7104 |
| bce0f29 | `disks` | 8911 | 40 | 23,960 | held | |
| bce0f29 | `cold` | 8912 | 9 | 22,942 | held | |
| bce0f29 | `quota` | 8913 | 27 | 18,011 | held | |
| bce0f29 | `gateway` | 8914 | 23 | 24,488 | held | |
| bce0f29 | `reorg` | 8915 | 8 | 177,515 | **S17 broken** |[Overlapping readings](#overlapping-readings) |
| bce0f29 | `builders` | 8916 | 8 | 147,244 | held | |
| bce0f29 | `stacked` | 8917 | 8 | 161,377 | **S27 broken** |[Refusals after packet loss](#refusals-after-packet-loss) |
| 1149dad | `mixed` | 9301 | 25 | 23,950 | held | |
| 1149dad | `calm` | 9302 | 0 | 24,996 | held | |
| 1149dad | `timer` | 9303 | 24 | 25,866 | held | |
| 1149dad | `scarce` | 9304 | 21 | 14,791 | **S10 broken** |[A reorganization between two readings](#a-reorganization-between-two-readings) |
| 1149dad | `floors` | 9305 | 8 | 16,952 | held | |
| 1149dad | `gossip` | 9306 | 14 | 22,790 | held | |
| 1149dad | `gossip+floors` | 9307 | 7 | 14,251 | held | |
| 1149dad | `island` | 9308 | 8 | 10,687 | held | |
| 1149dad | `pruned` | 9309 | 6 | 24,826 | held | |
| 1149dad | `lost-chain` | 9310 | 1 | 9,808 | **B3, R6 broken** |The same as 7104 |
| 1149dad | `disks` | 9311 | 30 | 25,359 | held | |
| 1149dad | `cold` | 9312 | 9 | 19,091 | held | |
| 1149dad | `quota` | 9313 | 24 | 16,800 | held | |
| 1149dad | `gateway` | 9314 | 25 | 23,943 | held | |
| 1149dad | `reorg` | 9315 | 9 | 193,337 | **S26 broken** |[A receipt between two readings](#a-receipt-between-two-readings) |
| 1149dad | `builders` | 9316 | 8 | 158,301 | held | |
| 1149dad | `stacked` | 9317 | 8 | 166,792 | held | |
| 96c7375 | `mixed` | 9401 | 25 | 21,950 | held | |
| 96c7375 | `calm` | 9402 | 0 | 24,790 | held | |
| 96c7375 | `timer` | 9403 | 23 | 23,101 | held | |
| 96c7375 | `scarce` | 9404 | 25 | 15,200 | held | |
| 96c7375 | `floors` | 9405 | 8 | 15,634 | held | |
| 96c7375 | `gossip` | 9406 | 18 | 24,947 | held | |
| 96c7375 | `gossip+floors` | 9407 | 6 | 16,056 | held | |
| 96c7375 | `island` | 9408 | 6 | 12,399 | held | |
| 96c7375 | `pruned` | 9409 | 7 | 24,072 | held | |
| 96c7375 | `lost-chain` | 9410 | 1 | 9,780 | **B3, R6 broken** | The same as 7104 |
| 96c7375 | `disks` | 9411 | 33 | 24,606 | held | |
| 96c7375 | `cold` | 9412 | 6 | 22,414 | held | |
| 96c7375 | `quota` | 9413 | 25 | 18,277 | held | |
| 96c7375 | `gateway` | 9414 | 28 | 26,829 | **G5 broken** | [nodes-differ-after-a-quick-bump](../bugs/nodes-differ-after-a-quick-bump.md), since fixed |
| 96c7375 | `reorg` | 9415 | 8 | 167,970 | held | |
| 96c7375 | `builders` | 9416 | 7 | 143,322 | held | |
| 96c7375 | `stacked` | 9417 | 7 | 137,094 | held | |
| be554db | `mixed` | 9501 | 22 | 23,519 | **E3 broken** | [A receipt between two readings](#a-receipt-between-two-readings) |
| be554db | `calm` | 9502 | 0 | 24,883 | held | |
| be554db | `timer` | 9503 | 28 | 22,701 | held | |
| be554db | `scarce` | 9504 | 25 | 15,043 | held | |
| be554db | `floors` | 9505 | 6 | 13,868 | held | |
| be554db | `gossip` | 9506 | 16 | 25,970 | held | |
| be554db | `gossip+floors` | 9507 | 7 | 14,323 | held | |
| be554db | `island` | 9508 | 7 | 12,508 | held | |
| be554db | `pruned` | 9509 | 8 | 27,457 | held | |
| be554db | `lost-chain` | 9510 | 1 | 9,638 | **B3, R6 broken** | The same as 7104 |
| be554db | `disks` | 9511 | 34 | 24,163 | held | |
| be554db | `cold` | 9512 | 6 | 21,482 | held | |
| be554db | `quota` | 9513 | 21 | 18,682 | held | |
| be554db | `gateway` | 9514 | 23 | 21,648 | held | |
| be554db | `reorg` | 9515 | 8 | 178,545 | **S17, S18 broken** | S17: [overlapping readings](#overlapping-readings). S18: [template-waits-behind-block-searches](../bugs/template-waits-behind-block-searches.md) |
| be554db | `builders` | 9516 | 4 | 146,457 | held | |
| be554db | `stacked` | 9517 | 8 | 148,193 | **B3, B4 broken** | [slow-disk-or-stacked-faults-are-late](../bugs/slow-disk-or-stacked-faults-are-late.md): a restarted builder took in 96,000 transactions under packet loss. 16,753 deliveries were late, the slowest at 13.1 s |
| be554db | `cold` | 9521 | 9 | 20,317 | held | |
| be554db | `cold` | 9522 | 9 | 20,752 | held | |
| be554db | `cold` | 9523 | 9 | 16,821 | held | |
| be554db | `cold` | 9524 | 10 | 18,382 | held | |
| be554db | `cold` | 9525 | 9 | 19,292 | held | |
| be554db | `pruned` | 9531 | 8 | 28,279 | held | |
| be554db | `pruned` | 9532 | 8 | 23,669 | held | |
| be554db | `pruned` | 9533 | 8 | 25,381 | held | |
| be554db | `pruned` | 9534 | 6 | 27,585 | held | |
| be554db | `pruned` | 9535 | 9 | 25,913 | held | |
| be554db | `builders` | 9541 | 7 | 145,863 | held | |
| be554db | `builders` | 9542 | 5 | 145,517 | held | |
| be554db | `builders` | 9543 | 5 | 164,770 | held | |
| be554db | `builders` | 9544 | 7 | 147,030 | held | |
| be554db | `builders` | 9545 | 8 | 167,568 | held | |

## A confirmed ladder is called invalid

A wallet gave its ladder to a second node, which was paused. By the time that node woke, the first rung had confirmed, and it answered -8, "child 1 is invalid".
It tries each rung against the chain, where the confirmed one has spent their coin. A node that has the record answers `success`, and so does `submitpackage`.
33d1d67 does the same, with no fault at all. It is now [fixed](../bugs/confirmed-ladder-is-called-invalid.md).

## A held ladder misses its deadline

A node behind a gateway woke, caught up to height 108, and reported ladders for 109 and 110 on their first rungs. It climbed a second later, when the gateway had
refilled it. This came with the fix that keeps a returning node from climbing a ladder which has ended: the node held its ladders, but answered for them meanwhile.
It now holds no ladder whose deadline is near.

## An abandonment is undone

A wallet gave a ladder directly to two nodes behind a gateway, and abandoned it at the second. The gateway's repair brought it back there 0.9 s later, and it confirmed.
With no faults, 10 of 10 packages came back at 14a839f, and none at 33d1d67. See [the bug](../bugs/abandonment-at-one-node-is-undone.md).

## A displaced package stays out

With no courier, a cheap rival and its rich parent replaced a saved package at both builders. They would have taken it back at once, but its own node had kept it, and
offered nothing. With no faults and pools of 6,000, it was still missing after 28 s, at 33d1d67 too. At 4e9780e, with [the fix](../bugs/displaced-payment-needs-a-courier.md), it was back at the first look, after 3 s.

## Stacked faults delay rich ladders too

A partition healed with the builders tied, one of them restarted twice, and 12% of packets were lost for 11 s. The other had 60,000 transactions to take in, and about 9,500 of them took up to 12.4 s from the heal.
That is [slow-disk-or-stacked-faults-are-late](../bugs/slow-disk-or-stacked-faults-are-late.md), but two ladders at over 200 sat/vB were among them. The one that was traced had confirmed in the second block
of the other branch, and its node had restarted since. It arrived with the rest of that block, after the 24,682 transactions of the first.

## A reorganization between two readings

In one of 385 trials, a full relay saved a package at 7.27 sat/vB, under its floor of 7.75 and a going price of 16.09. It did not pool it. A reorganization had returned a block to its pool 0.9 s before, and no block had
come since, so it [went on saving what it took before](../../docs/spec.md), as 33d1d67 does. The check allows for that, but looks for reorganizations only in its readings of the pool. This relay was on the losing block for
0.2 s, between two of them. Its log, three of its status replies and its `revived` events all show that. So the report is the check's mistake. The check was not changed, and can make it again.

## A pruned parent

A relay that kept two blocks saved a payment whose parent and grandparent had confirmed in block 115, when its tip was at 117 or 118. A second later it had started over, on a branch that spent the grandparent's coin.
It called those two `conflicted`, and the payment `waiting` for the remaining 68 s. It had deleted block 115 before the payment came, so the record held nothing of its parent.
The bug is new: [conflict-of-a-pruned-parent-goes-unseen](../bugs/conflict-of-a-pruned-parent-goes-unseen.md).

## Overlapping readings

A template left out a payment that a reading of the pool had. The check takes that reading for the earlier, but the two calls were under way together, from 15.501 s and 15.505 s, and the node served the template first.
So the report is the check's mistake. The check was not changed, and can make it again.

## Refusals after packet loss

Once, 2.3 s after a spell of 12% loss, a status named neither of two builders that still refused a package. Both were named again within 1.2 s. The likely cause is a courier link that was replaced, which voids
a builder's answers until it gives them anew. That was not reproduced.

## A receipt between two readings

A status counted a builder as holding a payment with a relative lock. It was saved at 54.41 s, and was valid on that builder's tip until a reorganization at about 54.45 s. The readings of that pool are from 54.13 s and 54.49 s, so none has it.
The next status, at 55.5 s, had withdrawn the receipt. So the report is probably the check's mistake, though no reading proves that. The check was not changed.
Seed 9501 had the like in an event: such a payment was `delivered` at 30.54 s, a builder's tip moved at 30.57 s or later, and its pool was read only at 30.32 and 30.67 s.

## The project's own fault runs

These had four or five cores. *Ample* and *scarce* are `tools/campaign`. *Mishaps* and *loaded* are `ferro faults --gateway`, with the flags in
[reliability](../../docs/testing.md) and in [the watchtower's guide](../../docs/replication.md).

| Commit | Run | Seed | Faults | Verdict |
|---|---|--:|--:|---|
| ca84001 | ample | 7131 | 21 | passed |
| ca84001 | scarce | 7132 | 17 | passed |
| 5bcf3a1 | ample | 7137 | 22 | **failed**: `rescues/restarted-builder` |
| 5bcf3a1 | scarce | 7138 | 22 | passed |
| 5bcf3a1 | ample | 7139 | 20 | passed |
| 5bcf3a1 | mishaps | 7141 | 40 | passed |
| 5bcf3a1 | loaded | 7142 | 10 | **failed** |
| 33d1d67 | loaded | 7142 | 11 | **failed** |
| 5bcf3a1 | mishaps | 7143 | 34 | passed |
| 14a839f | mishaps | 7144 | 39 | **failed** |
| 14a839f | loaded | 7145 | 12 | **failed** |
| 33d1d67 | loaded | 7145 | 12 | **failed** |
| 14a839f | ample | 7151 | 17 | **failed as expected**: `rescues/outrun` |
| 14a839f | scarce | 7152 | 24 | passed |
| 14a839f | ample | 7153 | 23 | **failed as expected**: `rescues/outrun` |
| 14a839f | scarce | 7154 | 23 | passed |
| 4e9780e | ample | 7155 | 27 | passed |
| 4e9780e | scarce | 7156 | 18 | **failed as expected**: `rescues/outrun` |
| 4e9780e | ample | 7157 | 24 | passed |
| 999a5e3 | ample | 7431 | 25 | **failed as expected**: `rescues/outrun` |
| 999a5e3 | scarce | 7432 | 20 | passed |
| 999a5e3 | ample | 7433 | 24 | passed |
| 999a5e3 | ample | 7435 | 21 | passed |
| 999a5e3 | scarce | 7436 | 21 | passed |
| 999a5e3 | scarce | 7438 | 25 | passed |
| 999a5e3 | ample | 7439 | 23 | passed |
| 999a5e3 | mishaps | 7441 | 41 | passed |
| 999a5e3 | ample | 8141 | 21 | passed |
| 999a5e3 | scarce | 8142 | 19 | passed |
| 999a5e3 | ample | 8143 | 21 | passed |
| 999a5e3 | scarce | 8144 | 20 | passed |
| c3c7329 | ample | 8541 | 23 | passed |
| c3c7329 | scarce | 8542 | 19 | passed |
| 1038d5b | scarce | 8618 | 17 | passed |
| 1038d5b | ample | 8619 | 21 | passed |
| 7efbf7d | scarce | 8818 | 21 | passed |
| 7efbf7d | ample | 8819 | 24 | passed |
| bce0f29 | scarce | 8918 | 21 | passed |
| bce0f29 | ample | 8919 | 23 | passed |
| 1149dad | scarce | 9318 | 23 | passed |
| 1149dad | ample | 9319 | 21 | passed |
| 96c7375 | scarce | 9418 | 22 | passed |
| 96c7375 | ample | 9419 | 23 | passed |
| be554db | scarce | 9518 | 21 | **failed as expected**: `rescues/outrun` |
| be554db | ample | 9519 | 14 | passed |
| be554db | ample | 9701 | 21 | passed |
| be554db | scarce | 9702 | 22 | passed |
| be554db | ample | 9703 | 28 | passed |
| be554db | scarce | 9704 | 22 | passed |
| be554db | ample | 9705 | 23 | passed |
| be554db | scarce | 9706 | 22 | passed |
| be554db | ample | 9707 | 21 | passed |
| be554db | scarce | 9708 | 21 | passed |
| be554db | ample | 9709 | 21 | passed |
| be554db | scarce | 9710 | 23 | passed |

Two more, with seeds 7133 and 7135, were started by mistake in a network whose loopback was down, and never began. Nor did 8131 to 8136, which were given a list of expected failures that was newer than the program.

**7137.** Eight rescues missed their deadlines. In the one that was traced, the only node that had saved it could reach the builder for 0.3 s, between a heal and its own
stop, and the block was ordered 0.35 s after that heal. That is [blocks-outrun-a-rescue](../bugs/blocks-outrun-a-rescue.md). The judge gave it another name, because that builder
had restarted 7 s before, and the rescue had counted as arrived while it was down.

**7144.** Three packages stayed open beside their bumps, which is [unseen-package-stays-open](../bugs/unseen-package-stays-open.md).

**Loaded.** Every check of the gateway held, but a few hundred calls of the ordinary traffic got error -20, which its measurement counts against it. So they did at 33d1d67.
The gateway saw a restarted node a second or more late, and by then the next had been killed. The likely cause is that the test's proxy keeps a dead node's idle connections open, and each probe uses up only one.

## The attacks

`ferro scenarios` passed at 5bcf3a1, and 25 of its 26 prices were those in [attacks](../../docs/security.md). The other is that of `flood-and-loot`, which varies from run to run.
