from splittune.protocol.arithmetic import Arithmetic, ArithmeticHistory, collapse_arithmetics

FIRST, SECOND = Arithmetic(kernel_features=("avx2",)), Arithmetic(kernel_features=("avx2", "avxvnni"))


def test_history_returns_the_assignment_of_each_version_and_stores_each_arithmetic_once():
    history = ArithmeticHistory().append_assignment(3, [FIRST]).append_assignment(5, [SECOND, FIRST, SECOND])

    assert [history.get_arithmetics(version) for version in (2, 3, 4)] == [[], [FIRST], [FIRST]]
    assert history.get_arithmetics(5) == history.get_arithmetics(99) == [SECOND, FIRST, SECOND]
    assert history.arithmetics == (FIRST, SECOND)


def test_only_a_uniform_pool_collapses():
    assert collapse_arithmetics([FIRST] * 24) == [FIRST]
    assert collapse_arithmetics([FIRST, FIRST, SECOND]) == [FIRST, FIRST, SECOND]
