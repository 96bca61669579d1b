# What cannot be fixed
<!-- Finding out whether it is right: the cases of lost data and wrong answers that no design avoids, each with its argument -->
